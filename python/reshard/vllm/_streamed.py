"""The tensors that a rank needs whole, and has no memory for."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Collection, Iterator

import torch

import reshard
from reshard._torch.streams.weights import BATCH_BYTES, whole_tensors


def spooled(
    held: reshard.Held, names: Collection[str], timeout: Callable[[], float | None]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Bring them all to a local file, which goes with the iterator, so that their load needs no cluster."""
    tensors = whole_tensors(held, names.__contains__, BATCH_BYTES, timeout(), spool=True)
    try:
        return itertools.chain(iter([next(tensors)]), tensors)
    except reshard.Full as error:
        raise reshard.Full(
            f"version {held.version} has tensors that this rank needs whole and has no memory for, and "
            "neither $TMPDIR nor /var/tmp is a disk with room for them; free room there, or start the engine "
            "with another $TMPDIR"
        ) from error
