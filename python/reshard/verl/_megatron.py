"""The shards of verl's Megatron engine, as a source."""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import Any

import reshard

logger = logging.getLogger(__name__)


def shards_of(engine: Any, timeout: float | None, *, quantises: bool = False) -> Callable[[], Any] | None:
    """All ranks call it together. It is None on all if verl must gather each tensor."""
    if engine.engine_config.strategy != "megatron":
        return None
    from verl.utils.megatron_utils import load_megatron_model_to_gpu

    from reshard.megatron import source
    from reshard.megatron._settings import check_settings

    # verl's export is Bridge's, and would be as wrong.
    check_settings(engine.module, engine.bridge)
    # It also merges a LoRA, and leaves out the state of quantisation-aware training.
    if quantises or engine.peft_cls is not None or engine._qat_enabled:
        return None

    def load() -> None:
        """verl offloads the parameters again after each sync."""
        load_megatron_model_to_gpu(engine.module, load_grad=False)

    load()
    try:
        shards = source(engine.module, engine.bridge, timeout=timeout)
    except reshard.InvalidArgument as refusal:
        logger.warning("verl will gather each tensor for every sync: %s", refusal)
        return None

    def loaded_shards() -> Any:
        load()
        finish_gathers(engine)
        return shards()

    return loaded_shards


def finish_gathers(engine: Any) -> None:
    """With `overlap_param_gather`, a step leaves gathering to the next forward pass. All ranks call it."""
    for chunk in engine.module if engine.engine_config.strategy == "megatron" else ():
        if getattr(getattr(chunk, "ddp_config", None), "overlap_param_gather", False):
            from verl.utils.megatron_utils import load_megatron_model_to_gpu

            load_megatron_model_to_gpu([chunk], load_grad=False)
            chunk.start_param_sync(force_sync=True)
