"""Whether a version is one of the model that SGLang serves.

SGLang's loaders skip a name that they don't know, cut or pad a tensor of another size, and never miss one.
So a version must fill as much of each parameter as the engine's checkpoint does, or all of it without one.
"""

from __future__ import annotations

import logging
import re
from collections.abc import Collection, Mapping
from typing import Any

import torch
from sglang.srt.runtime_context import get_exec

import reshard
from reshard._engines.forms import Form, check_form, forms_in, forms_of, quantisation_of
from reshard._engines.live import Backoff
from reshard._engines.settings import Settings
from reshard._torch.peft.adapter_files import config_size
from reshard._torch.quantising.served import check_format, check_loaded
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.frozen import declared, is_within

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
        may_learn: Whether a map could follow its loads.
        backoff: When it next learns one.
    """

    def __init__(self, runner: Any) -> None:
        config, self.runner = runner.model_config, runner
        self.known = forms_in(config.model_path, config.revision)
        self.settings = Settings(config.hf_config, config.model_path, config.revision)
        self.is_void = self.is_random = runner.load_config.load_format == "dummy"
        self.may_learn, self.backoff = not _moves_weights(), Backoff()

    def obstacle(self) -> str | None:
        """Why this engine can take no version at all."""
        if get_exec().moe.enable_eplb:
            return "with --enable-eplb a rank's experts change as it serves, so it can't stage them"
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
        state = self.runner.model.state_dict()
        for name, (filled, size) in found.filled.items():
            needed = usual.filled[name][0] if self.known else 0
            is_frozen = frozen and (self.known or is_within(name, frozen))
            if not needed and not is_frozen and self._needs_values(name, state.get(name)):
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

    def _needs_values(self, name: str, tensor: torch.Tensor | None) -> bool:
        """Whatever a checkpoint has. A dummy start makes every floating-point tensor random."""
        if tensor is None or (name.endswith(CACHE_SCALES) and bool((tensor == 1).all())):
            return False
        is_matrix = tensor.ndim > 1 and name.endswith("weight")
        return is_matrix or ((self.is_random or not self.known) and tensor.is_floating_point())

    def _unpadded(self, name: str, size: int) -> int:
        """The bytes of a tensor, less the rows that pad a vocabulary."""
        rows = getattr(self.runner.model.get_submodule(name.rpartition(".")[0]), "shard_indices", None)
        return size if rows is None else int(size * rows.num_org_elements // rows.num_elements_padded)


def _moves_weights() -> bool:
    """Whether the engine puts other weights at the same addresses as it serves."""
    offload = get_exec().offload
    is_offloaded = (
        offload.cpu_offload_gb > 0 or offload.offload_group_size > 0 or offload.ple_offload_embedding
    )
    if moves := bool(is_offloaded or get_exec().moe.elastic_ep_backend):
        logger.info("reshard runs SGLang's own update for each version, since the engine moves its weights")
    return moves
