"""Refusing models whose export by Bridge wouldn't be the weights that they compute with."""

from __future__ import annotations

import dataclasses
import warnings
from collections.abc import Sequence
from typing import Any

import megatron.bridge
import megatron.core
import torch
from megatron.core.utils import unwrap_model

from reshard import InvalidArgument
from reshard._arguments import refuse
from reshard._torch.tensors.state import PLAIN_CLASSES

#: A Bridge that doesn't know one of megatron-core's settings exports scrambled weights without a word.
CHECKED_RELEASES = {"megatron-core": (megatron.core, "0.21."), "megatron-bridge": (megatron.bridge, "0.8.")}
#: They change what a tensor's values mean, and Bridge's export doesn't make up for that.
SETTINGS_OF_MEANING = (
    "apply_residual_connection_post_layernorm",
    "attention_output_gate",
    "dsa_indexer_rope_interleaved",
    "gated_linear_unit",
    "glu_linear_offset",
    "kv_channels",
    "layernorm_zero_centered_gamma",
    "moe_apply_probs_on_input",
    "moe_shortcut_connection",
    "normalization",
    "num_attention_heads",
    "num_query_groups",
    "qk_l2_norm",
    "rotary_interleaved",
    "use_mup",
)
GATHER_INSTEAD = "publish `lambda: bridge.export_hf_weights(model_chunks)`, which gathers each tensor"


def checked_chunks(model_chunks: object, bridge: Any) -> list[Any]:
    """The chunks without their wrappers."""
    if problem := unchecked_release():
        raise InvalidArgument(f"{problem}; install that, or {GATHER_INSTEAD}")
    if not isinstance(bridge, megatron.bridge.AutoBridge):
        raise refuse("bridge", "an AutoBridge, such as AutoBridge.from_hf_config(hf_config)", bridge)
    if bridge.export_weight_dtype == "fp8":
        raise InvalidArgument("the bridge exports FP8; give it bf16, and give the Publisher `quantize`")
    given = list(model_chunks) if isinstance(model_chunks, Sequence) else [model_chunks]
    chunks: list[Any] = unwrap_model(given)
    if not chunks or not all(isinstance(it, torch.nn.Module) and hasattr(it, "config") for it in chunks):
        raise refuse("model_chunks", "a model of megatron.core, or a list of them", model_chunks)
    check_settings(chunks, bridge)
    for chunk in chunks:
        for key, parameter in chunk.named_parameters():
            check_plain(key, parameter)
            if ".adapter." in key:
                raise InvalidArgument(f"parameter {key!r} is an adapter's; to merge it, {GATHER_INSTEAD}")
    return chunks


def unchecked_release() -> str | None:
    for name, (package, release) in CHECKED_RELEASES.items():
        if not package.__version__.startswith(release):
            return f"reshard.megatron was checked with {name} {release}x, and this is {package.__version__}"
    return None


def check_settings(chunks: list[Any], bridge: Any) -> None:
    """What this refuses, Bridge's gathered export could get wrong too."""
    expected = _settings_for(bridge)
    for chunk in unwrap_model(chunks):
        _check_config(chunk.config, expected)


def check_plain(key: str, tensor: torch.Tensor) -> None:
    if type(tensor) not in PLAIN_CLASSES:
        raise InvalidArgument(
            f"parameter {key!r} is a {type(tensor).__name__}, and reshard.megatron needs plain ones; turn "
            f"off FSDP and fp8_param, or {GATHER_INSTEAD}"
        )


def _settings_for(bridge: Any) -> Any:
    """Those with which Bridge would build the model itself."""
    if bridge._model_bridge.USE_MODEL_CONFIG_FOR_CONVERSION:
        return bridge.get_model_config()
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        return bridge.to_megatron_provider(load_weights=False)


def _check_config(config: Any, expected: Any) -> None:
    own = [it for it in type(config).__mro__ if it.__module__.startswith("megatron.")]
    known = {name for it in own for name in getattr(it, "__dataclass_fields__", ())}
    # Megatron works out those that Bridge leaves open.
    wanted = {it: value for it in SETTINGS_OF_MEANING if (value := getattr(expected, it, None)) is not None}
    for field in (it for it in dataclasses.fields(config) if it.name not in known):
        default = field.default if field.default_factory is dataclasses.MISSING else field.default_factory()
        wanted[field.name] = getattr(expected, field.name, default)
    for name, value in wanted.items():
        if (found := getattr(config, name, value)) != value:
            raise InvalidArgument(
                f"the model has {name}={found!r}, and its bridge knows only {value!r}, so the exported "
                "weights could mean something else; change the setting, or use a bridge whose provider has it"
            )
