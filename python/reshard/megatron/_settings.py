"""Refusing models whose export by Bridge wouldn't be the weights that they compute with."""

from __future__ import annotations

import dataclasses
import os
import re
import warnings
from collections.abc import Callable, Sequence
from typing import Any

import megatron.bridge
import megatron.core
import torch
from megatron.bridge.models.model_provider import ModelProviderMixin
from megatron.core.utils import unwrap_model

from reshard import InvalidArgument
from reshard._arguments import refuse
from reshard._torch.tensors.state import PLAIN_CLASSES

#: A Bridge that doesn't know one of megatron-core's settings exports scrambled weights without a word.
CHECKED_RELEASES = {"megatron-core": (megatron.core, "0.21."), "megatron-bridge": (megatron.bridge, "0.8.")}
#: With another value, the same tensors are another model. A test tries each setting that isn't here.
SETTINGS_OF_MEANING = re.compile(
    r"""
    # Norms and residuals
    normalization | layernorm_(epsilon|zero_centered_gamma) | apply_residual_connection_post_layernorm
    | use_mup | enable_mhc_connections | share_embeddings_and_output_weights | add_(bias_linear|qkv_bias)
    | mhc_(sinkhorn_iterations|norm_eps_inside_sqrt|learned_output_contract) | wide_residual | mtp_hsm
    # Attention
    | num_(attention_heads|query_groups) | kv_channels | qk_(layernorm|l2_norm) | attention_output_gate
    | softmax_(scale|type) | attn_logit_softcapping | window_(size|attn_skip_freq)
    | dsa_indexer_(mode|rope_interleaved|scoring_relu|topk(_freq)?|skip_topk_offset|k_norm_epsilon)
    | dsa_indexer_kpool(_always_select_tail)? | csa_.* | attention_latent_norm_epsilon
    # Sizes of which a tensor's shape shows only a sum or a product
    | (qk_pos_emb|v)_head_dim | output_projection_groups | linear_(num_(key|value)_heads|(key|value)_head_dim)
    | mamba_(state_dim|head_dim|num_groups) | gdp_(g_clamp_value|num_householder)
    # Positions
    | position_embedding_type | rotary_(base|percent|interleaved|scaling_factor) | no_rope_freq
    | rope_(type|scaling|scaling_factor) | seq_len_interpolation_factor | mrope_section | yarn_.*
    | mscale(_all_dim)? | beta_(fast|slow) | original_max_position_embeddings
    # MLPs and routers
    | gated_linear_unit | glu_linear_offset | activation_func(_.*clamp.*)?
    | moe_(apply_probs_on_input|shortcut_connection|shared_expert_gate|num_hash_layers)
    | moe_router_(topk|topk_scaling_factor|score_function|pre_softmax|num_groups|group_topk)
    | moe_router_(enable_expert_bias|topk_limited_devices|load_balancing_type)
    | moe_(shortcut_post_norm|use_norm_before_up_proj)
    """,
    re.VERBOSE,
)
#: Megatron works these out if Bridge leaves them open.
DERIVED = ("kv_channels", "num_query_groups")
#: Other ways of balancing only add a loss.
ROUTINGS = ("sinkhorn", "quantile_balancing")
#: A model is given these as arguments, so its config may lack them.
ARGUMENTS = (
    "position_embedding_type",
    "rotary_base",
    "rotary_percent",
    "share_embeddings_and_output_weights",
)
INTERLEAVING = ("moe_mlp_glu_interleave_size", "moe_shared_expert_glu_interleave_size")
GATHER_INSTEAD = "publish `lambda: bridge.export_hf_weights(model_chunks)`, which gathers each tensor"


def checked_chunks(model_chunks: object, bridge: Any) -> list[Any]:
    """The chunks without their wrappers."""
    if not isinstance(bridge, megatron.bridge.AutoBridge):
        raise refuse("bridge", "an AutoBridge, such as AutoBridge.from_hf_config(hf_config)", bridge)
    given = list(model_chunks) if isinstance(model_chunks, Sequence) else [model_chunks]
    chunks: list[Any] = unwrap_model(given)
    if not chunks or not all(isinstance(it, torch.nn.Module) and hasattr(it, "config") for it in chunks):
        raise refuse("model_chunks", "a model of megatron.core, or a list of them", model_chunks)
    # Gathering is advised only for a model that passes this.
    check_settings(chunks, bridge)
    if problem := unchecked_release():
        raise InvalidArgument(f"{problem}; install that, or {GATHER_INSTEAD}")
    if bridge.export_weight_dtype == "fp8":
        raise InvalidArgument("the bridge exports FP8; give it bf16, and give the Publisher `quantize`")
    for chunk in chunks:
        # `Float16Module` casts a router's bias, and the router's next use would cast it back.
        for router in (it for it in chunk.modules() if hasattr(it, "_maintain_float32_expert_bias")):
            router._maintain_float32_expert_bias()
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
    chunks = unwrap_model(chunks)
    expected = _settings_for(bridge, chunks[0].config)
    for chunk in chunks:
        _check_interleaving(chunk.config)
        _check_config(chunk, expected)


def meaning_of(chunk: Any) -> Callable[[], dict[str, object]]:
    """A quick look at the settings that `check_settings` has compared."""
    names = [it for it in vars(chunk.config) if SETTINGS_OF_MEANING.fullmatch(it) or it in INTERLEAVING]
    arguments = [it for it in ARGUMENTS if hasattr(chunk, it)]
    return lambda: (
        {it: _comparable(it, getattr(chunk.config, it)) for it in names}
        | {f"own {it}": getattr(chunk, it) for it in arguments}
    )


def check_plain(key: str, tensor: torch.Tensor) -> None:
    if type(tensor) not in PLAIN_CLASSES:
        raise InvalidArgument(
            f"parameter {key!r} is a {type(tensor).__name__}, and reshard.megatron needs plain ones; turn "
            f"off FSDP and fp8_param, or {GATHER_INSTEAD}"
        )


def _settings_for(bridge: Any, config: Any) -> Any:
    """Those with which Bridge would build the model itself. Its earlier releases have only providers."""
    has_builder = getattr(bridge._model_bridge, "USE_MODEL_CONFIG_FOR_CONVERSION", False)
    if has_builder and not isinstance(config, ModelProviderMixin):
        return bridge.get_model_config()
    with warnings.catch_warnings(action="ignore", category=FutureWarning):
        return bridge.to_megatron_provider(load_weights=False)


def _check_interleaving(config: Any) -> None:
    """Bridge must undo just the interleaving of gate and up rows that Megatron computes with."""
    for name in INTERLEAVING:
        if (size := getattr(config, name, None)) and (problem := unchecked_release()):
            raise InvalidArgument(
                f"the model has {name}={size}, which other releases export scrambled, and {problem}; "
                "install that, or leave the setting out"
            )
    settings = ("dense_grouped_gemm", "use_grouped_gemm_for_dense_mlp")
    is_fused = any(getattr(config, it, False) for it in settings) and config.use_transformer_engine_op_fuser
    done = 32 if is_fused and config.tensor_model_parallel_size == 1 else None
    is_undone = os.environ.get("USE_ACT_FUSION_FOR_DENSE") == "1"
    undone = getattr(config, INTERLEAVING[0], None) if is_undone else None
    pattern = config.moe_layer_freq
    has_dense = not config.num_moe_experts or (pattern > 1 if isinstance(pattern, int) else not all(pattern))
    if has_dense and done != undone:
        raise InvalidArgument(
            f"Megatron interleaves the dense MLPs' rows by {done}, and Bridge would export them as if by "
            f"{undone}; unset USE_ACT_FUSION_FOR_DENSE, and turn off {' and '.join(settings)}"
        )


def _check_config(chunk: Any, expected: Any) -> None:
    config = chunk.config
    own = [it for it in type(config).__mro__ if it.__module__.startswith("megatron.")]
    known = {name for it in own for name in getattr(it, "__dataclass_fields__", ())}
    found = {it: getattr(chunk, it) for it in ARGUMENTS if hasattr(chunk, it)} | vars(config)
    wanted = {
        name: getattr(expected, name, value)
        for name, value in found.items()
        if SETTINGS_OF_MEANING.fullmatch(name) and not (name in DERIVED and getattr(expected, name) is None)
    }
    for field in (it for it in dataclasses.fields(config) if it.name not in known):
        default = field.default if field.default_factory is dataclasses.MISSING else field.default_factory()
        wanted[field.name] = getattr(expected, field.name, default)
    if wanted.get(latent := "attention_latent_norm_epsilon", 0) is None:
        wanted[latent] = expected.layernorm_epsilon
    for name, value in wanted.items():
        if _comparable(name, found.get(name, value)) != _comparable(name, value):
            raise InvalidArgument(
                f"the model has {name}={found[name]!r}, and its bridge knows only {value!r}, so the exported "
                "weights could mean something else; change the setting, or make the bridge from a config "
                "that has it"
            )


def _comparable(name: str, value: object) -> object:
    """A config that was read from YAML has lists for tuples, and a provider may make functions anew."""
    if name == "moe_router_load_balancing_type":
        return value if value in ROUTINGS else None
    return tuple(value) if isinstance(value, list) else getattr(value, "__qualname__", value)
