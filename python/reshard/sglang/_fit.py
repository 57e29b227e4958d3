"""Whether a version is one of the model that SGLang serves.

SGLang's loaders skip a name that they don't know, cut or pad a tensor of another size, and never miss one.
So a version must fill as much of each parameter as the engine's checkpoint does, or all of it without one.
"""

from __future__ import annotations

import functools
import logging
import os
import re
from collections.abc import Callable, Collection, Mapping
from typing import Any

import torch
from sglang.srt.runtime_context import get_exec

import reshard
from reshard._engines import starting
from reshard._engines.expected import forms_by_config
from reshard._engines.forms import Form, check_form, forms_in, forms_of, quantisation_of
from reshard._engines.settings import Settings
from reshard._torch.peft.adapter_files import config_size
from reshard._torch.quantising.served import check_format, check_loaded
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.frozen import declared, is_within

from . import _constants
from ._rehearsal import Loader, Rehearsed, load, rehearse

logger = logging.getLogger("reshard")

#: A checkpoint may have these for a draft model, or for code that stored its rotary tables.
OPTIONAL = re.compile(r"(^|\.)(mtp|rotary_emb)\.")
#: SGLang takes these for 1 if a checkpoint has none.
CACHE_SCALES = (".k_scale", ".v_scale")


class Served:
    """One rank's model, and what is known of its weights.

    Attributes:
        runner: SGLang's `ModelRunner`.
        known: Tensors that are known to be the model's: its checkpoint's, or else those of the first load.
        settings: What a version's config must agree with.
        is_void: Whether the model holds no weights, so that a version may leave out none as frozen.
        is_random: Whether it still has those of a dummy start.
        is_mappable: Whether a map could follow its loads.
    """

    def __init__(self, runner: Any) -> None:
        config, self.runner = runner.model_config, runner
        self.known = forms_in(config.model_path, config.revision)
        self.settings = Settings(config.hf_config, config.model_path, config.revision)
        self.is_void = self.is_random = runner.load_config.load_format == "dummy"
        self.is_mappable = not _moves_weights()

    def obstacle(self) -> str | None:
        """Why this engine can take no version at all."""
        if get_exec().moe.enable_eplb:
            return "with --enable-eplb a rank's experts change as it serves, so it can't stage them"
        for path, layer in self.runner.model.named_modules():
            if _is_packed_for_marlin(layer):
                return (
                    f"SGLang has packed {path!r} for Marlin, as it does on GPUs without FP8, and can't load "
                    "it again; publish and serve plain weights there, or use vLLM"
                )
        reason: str | None = self.runner.weight_updater.load_rejection("reshard follow")
        return reason

    def refuse_void(self, info: reshard.Info) -> None:
        if self.is_void and (frozen := declared(info)):
            raise reshard.InvalidArgument(
                f"the version leaves {frozen} out as frozen, but the engine has no weights there, as after a "
                "dummy start or a release of its memory; load a version that has the whole model first"
            )

    def has_loaded(self, forms: Mapping[str, Form]) -> None:
        self.known = self.known or dict(forms)
        self.is_void = self.is_random = False

    def rehearse(self, info: reshard.Info) -> Rehearsed:
        """What the loaders do with a version. One that doesn't fit raises `InvalidArgument`."""
        self._check_forms(info)
        found, frozen = self.rehearse_tensors(info.tensors, f"version {info.version}"), declared(info)
        check_loaded(info.tensors, found.reads, f"version {info.version}")
        if frozen and self.known and quantisation_of(self.runner.model_config):
            whose = "its own checkpoint"
            check_loaded(self.known, self.rehearse_tensors(self.known, whose).reads, whose)
        trained = {name: it for name, it in self.known.items() if not is_within(name, frozen)}
        is_alike = not trained or trained == forms_of(info)
        usual = found if is_alike else self.rehearse_tensors(trained, "its own checkpoint again")
        self.check_filled(info.version, found, usual, frozen)
        return found

    def rehearse_tensors(self, tensors: Mapping[str, Any], whose: str, loader: Loader = load) -> Rehearsed:
        forms = {name: (it.shape, dtype_of(it)) for name, it in tensors.items()}
        return rehearse(self.runner, forms, whose, loader)

    def check_filled(self, version: int, found: Rehearsed, usual: Rehearsed, frozen: Collection[str]) -> None:
        """Compare a version's rehearsal with that of the `known` tensors."""
        state, lacking = self.runner.model.state_dict(), functools.cache(lambda: self._lacking(found))
        for name, (filled, size) in found.filled.items():
            needed = usual.filled[name][0] if self.known else 0
            is_frozen = frozen and (self.known or is_within(name, frozen))
            if not needed and not is_frozen and self._needs_values(name, state.get(name), lacking):
                needed = self._unpadded(name, size)
            if filled < needed:
                advice = "" if self.known else "; if SGLang pads or derives it, start from a checkpoint"
                what = f"only {filled} of the {needed} bytes of" if filled else "no tensor for"
                raise reshard.InvalidArgument(f"version {version} has {what} the engine's {name!r}{advice}")

    def may_skip(self, name: str) -> bool:
        """Whether a version is this model's even if no rank reads all of this tensor."""
        config = self.runner.model_config.hf_text_config
        first, count = getattr(config, "num_hidden_layers", 0), getattr(config, "num_nextn_predict_layers", 0)
        is_draft = any(f".layers.{first + it}." in name for it in range(count or 0))
        return name in self.known or is_draft or bool(OPTIONAL.search(name))

    def may_ignore(self, name: str) -> bool:
        """Whether an engine without a checkpoint takes a tensor for this model's, though no rank reads it.

        A server that starts from the store has its config from the version, and a cold start would skip it.
        """
        return not self.known and (starting.STARTS_EMPTY in os.environ or name in self._by_config)

    @functools.cached_property
    def _by_config(self) -> dict[str, Form]:
        return forms_by_config(self.runner.model_config, logger)

    def _check_forms(self, info: reshard.Info) -> None:
        if config_size(info) is not None:
            raise reshard.InvalidArgument(
                f"version {info.version} is an adapter, and no base model; publish with merge_lora=True"
            )
        self.refuse_void(info)
        forms = forms_of(info)
        check_format(quantisation_of(self.runner.model_config), self.known, forms, info.version)
        for name in sorted(forms.keys() & self.known.keys()):
            check_form(name, self.known[name], forms[name], info.version)

    def _needs_values(self, name: str, tensor: torch.Tensor | None, lacking: Callable[[], set[str]]) -> bool:
        """Whatever a checkpoint has. A dummy start makes every floating-point tensor random."""
        if tensor is None or (name.endswith(CACHE_SCALES) and bool((tensor == 1).all())):
            return False
        if tensor.ndim > 1 and name.endswith("weight"):
            return name not in _constants.tables_of(self.runner.model) or name in lacking()
        if not tensor.is_floating_point() or (self.known and not self.is_random):
            return False
        if self.is_random and not _constants.is_saved(self.runner.model, name):
            return True
        return not self.known and name in lacking()

    def _lacking(self, found: Rehearsed) -> set[str]:
        """The tensors that a version would also fill if it had all that transformers saves of this model.

        Any other is SGLang's own. transformers tells nothing of scales, or of a model that it doesn't have.
        """
        parameters = dict(self.runner.model.named_parameters(remove_duplicate=False))
        if not (forms := self._by_config):
            return set(parameters)
        # Those are needed anyway, and a quantised version has other names for them.
        matrices = {name for name, it in forms.items() if len(it.shape) > 1 and name.endswith("weight")}
        matrices = {it for it in matrices if "embed" not in it}
        missing = {name: it for name, it in forms.items() if name not in found.reads and name not in matrices}
        try:
            filled = self.rehearse_tensors(missing, "its config's tensors").filled if missing else {}
        except reshard.InvalidArgument:
            return set(parameters)
        scales = {name for name in parameters if "_scale" in name}
        return scales | {name for name, (count, _) in filled.items() if count}

    def _unpadded(self, name: str, size: int) -> int:
        """The bytes of a tensor, less the rows that pad a vocabulary."""
        rows = getattr(self.runner.model.get_submodule(name.rpartition(".")[0]), "shard_indices", None)
        return size if rows is None else int(size * rows.num_org_elements // rows.num_elements_padded)


def _is_packed_for_marlin(layer: torch.nn.Module) -> bool:
    own = getattr(layer, "scheme", None) or getattr(layer, "quant_method", None)
    weight = getattr(layer, "weight", None)
    is_marlin = getattr(own, "use_marlin", False) or "W8A16Fp8" in type(own).__name__
    return (
        bool(is_marlin)
        and getattr(weight, "dtype", None) == torch.int32
        and not hasattr(weight, "weight_loader")
    )


def _moves_weights() -> bool:
    """Whether the engine puts other weights at the same addresses as it serves."""
    offload = get_exec().offload
    is_offloaded = (
        offload.cpu_offload_gb > 0 or offload.offload_group_size > 0 or offload.ple_offload_embedding
    )
    if moves := bool(is_offloaded or get_exec().moe.elastic_ep_backend):
        logger.info("reshard runs SGLang's own update for each version, since the engine moves its weights")
    return moves
