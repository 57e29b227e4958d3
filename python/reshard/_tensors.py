"""The torch tensors among a read's arrays. The native module sees only their memory."""

import sys
from collections.abc import Iterable, Iterator

from . import _native
from ._shard import Shard, Views, examine


class Tensors:
    """It is empty if the program doesn't use torch."""

    def __init__(self, shards: Iterable[Shard] = ()) -> None:
        # Whoever has a tensor has imported torch.
        torch = sys.modules.get("torch")
        self._all = [it.array for it in shards if isinstance(it.array, torch.Tensor)] if torch else []
        self._private = [it for it in self._all if not it.is_shared()]

    def note_write(self) -> None:
        """Have autograd refuse a backward pass whose forward pass saw the old values."""
        if self._all:
            sys.modules["torch"].autograd.graph.increment_version(self._all)

    def have_become_shared(self) -> bool:
        """Other processes may then write them, and the reader has no sums to notice that by."""
        return any(it.is_shared() for it in self._private)


def destinations(shards: Iterable[Shard]) -> tuple[_native.Arrays, Tensors]:
    """Whoever lends views looks after their tensors, and nothing here may keep them."""
    shards = list(shards) if isinstance(shards, Iterator) else shards
    return examine(shards, writable=True), Tensors(() if isinstance(shards, Views) else shards)
