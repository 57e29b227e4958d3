"""The tensors that a rank needs whole, and has no memory for."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Collection, Iterator

import torch

import reshard
from reshard._torch.streams.weights import BATCH_BYTES, whole_tensors

from ._log import logger


def spooled(
    held: reshard.Held, names: Collection[str], timeout: Callable[[], float | None]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Bring them all to a local file, which goes with the iterator, so that their load needs no cluster."""
    tensors = whole_tensors(held, names.__contains__, BATCH_BYTES, timeout(), spool=True)
    try:
        return itertools.chain(iter([next(tensors)]), tensors)
    except reshard.Full:
        logger.warning(
            "reshard has no room in $TMPDIR or /var/tmp for this rank's whole tensors, so it reads them from "
            "the stores while the engine waits"
        )

    def streamed() -> Iterator[tuple[str, torch.Tensor]]:
        yield from whole_tensors(held, names.__contains__, BATCH_BYTES, timeout())

    return streamed()
