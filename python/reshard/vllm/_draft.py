"""The draft model that vLLM has built from its target's checkpoint, as for MTP layers."""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Iterator
from typing import Any

import torch
from vllm.config import set_current_vllm_config
from vllm.model_executor.layers.quantization.online import lm_head
from vllm.model_executor.model_loader.reload import start_reload
from vllm.model_executor.model_loader.utils import get_draft_load_config

import reshard
from reshard._engines import drafts
from reshard._engines.drafts import Tensors, is_one_checkpoint, misfit, stand_in
from reshard._engines.live.caches import outdate_derived
from reshard._torch.streams.slices import Reads, rehearsal
from reshard._torch.tensors.dtypes import dtype_of

from . import _frozen, _packing, _reload


def drafts_of(runner: Any) -> list[Draft]:
    """Those of a model runner that versions have layers for. vLLM's own reload has the same rule."""
    config = runner.vllm_config
    if (spec := config.speculative_config) is None or runner.get_draft_model() is None:
        return []
    own = spec.draft_model_config
    is_in_checkpoint = (
        own is not None
        and own is not config.model_config
        and is_one_checkpoint(own.model, config.model_config.model)
    )
    # With this setting vLLM frees most of a draft's weights.
    return [Draft(runner)] if is_in_checkpoint and not getattr(spec, "prefill_context_kv_only", 0) else []


class Draft(drafts.Draft):
    def __init__(self, runner: Any) -> None:
        spec, model = runner.vllm_config.speculative_config, runner.get_draft_model()
        self._runner, self._config = runner, spec.draft_model_config
        self._vllm_config = spec.apply_draft_overrides(runner.vllm_config)
        is_dummy = get_draft_load_config(self._vllm_config).load_format == "dummy"
        with _heads_unquantised(model):
            super().__init__(model, set(runner.get_model().parameters()), is_void=is_dummy)

    def rehearse(self, tensors: Tensors) -> None:
        with self._alone(), _reload.rehearsed(self.model), rehearsal(self.model):
            self._load_weights(tensors)

    def check(self, info: reshard.Info, names: Collection[str]) -> None:
        tensors = (info.tensors[it] for it in names)
        with self._alone(), _reload.rehearsed(self.model), rehearsal(self.model), torch.no_grad():
            loaded = self._load_weights(
                (it.name, stand_in(Reads(it.name, it.shape), dtype_of(it))) for it in tensors
            )
            try:
                _reload.check_complete(self.model, self._config, loaded, info.tensors)
            except (RuntimeError, reshard.InvalidArgument) as error:
                raise misfit(info, error) from error

    def load(self, tensors: Tensors) -> None:
        with self._alone(), _reload.abandoned_on_failure(self.model), _packing.experts_packed(self.model):
            start_reload(self.model)
            self._load_weights(tensors)
            _reload.finish(self.model, self._config, self._runner.device)
            outdate_derived(self.model)

    def _load_weights(self, tensors: Tensors) -> set[str] | None:
        with self.shielded():
            loaded: set[str] | None = self.model.load_weights(tensors)  # type: ignore[operator]
        return loaded

    @contextlib.contextmanager
    def _alone(self) -> Iterator[None]:
        """As vLLM has built it, and without what it shares. vLLM 0.34 has no context for drafts."""
        with (
            getattr(self._runner, "draft_context", contextlib.nullcontext)(),
            set_current_vllm_config(self._vllm_config),
            _heads_unquantised(self.model),
            _frozen.hidden(self.model, self.shared),
        ):
            yield


@contextlib.contextmanager
def _heads_unquantised(model: torch.nn.Module) -> Iterator[None]:
    """A draft may have a quantised copy of the target's head. vLLM makes that anew after each update."""
    lm_head.share_source_lm_heads(model)
    try:
        yield
    finally:
        lm_head.restore_quantized_lm_heads(model, refresh=False)
