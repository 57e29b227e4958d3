"""Finding this rank's boxes where vLLM has no load plan, as under online quantisation or `--enable-lora`."""

from __future__ import annotations

import gc
from collections.abc import Callable, Collection, Iterable

import torch
from vllm.config import ModelConfig, get_current_vllm_config
from vllm.distributed.weight_transfer.base import ParamMeta

import reshard
from reshard._torch.streams.slices import Reads, rehearsal, sliced

from . import _reload
from ._log import logger

#: The attribute of a model whose loaders have read more than in their rehearsal.
UNFORESEEABLE = "_reshard_unforeseeable"


def reads_of(
    model: torch.nn.Module,
    config: ModelConfig,
    metas: list[ParamMeta],
    known: Collection[str],
    load: Callable[[Iterable[tuple[str, torch.Tensor]]], set[str] | None],
) -> dict[str, Reads]:
    """What the loaders take of each tensor, unless they need it whole. The model stays as it was.

    A layerwise reload can't be taken back, so this is also where a version that doesn't fit one is refused.
    """
    is_direct = _reload.is_direct(model)
    if is_direct and all(len(it.shape) < 2 for it in metas):
        return {}
    reads = {it.name: Reads(it.name, tuple(it.shape)) for it in metas}
    try:
        with _reload.rehearsed(model), rehearsal(model):
            loaded = load((it.name, sliced(reads[it.name], it.dtype)) for it in metas)
            if not is_direct:
                _reload.check_complete(model, config, loaded, known)
    except reshard.InvalidArgument:
        raise
    except Exception as error:
        # These are how loaders refuse a name or a shape. Any other may only mean that one needs values.
        is_refusal = isinstance(error, KeyError | ValueError | AssertionError)
        if is_refusal and not is_direct and not all(name in known for name in reads):
            raise reshard.InvalidArgument(f"vLLM's loader refuses the version: {error!r}") from error
        logger.warning("reshard reads whole tensors on every rank: %r", error)
        return {}
    # With EPLB a rank's experts change as it serves.
    if get_current_vllm_config().parallel_config.enable_eplb or UNFORESEEABLE in vars(model):
        return {}
    if any(it.is_kept() for it in reads.values()):
        gc.collect()
    return {name: it for name, it in reads.items() if not (it.is_whole or it.is_kept())}
