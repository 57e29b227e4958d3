"""What a writer's device does beside flat operations: it keeps the snapshot, and finds what differs from it.

`Comparer` in `crates/client` says what each method must do.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import NamedTuple

import torch

from . import flat as _flat
from .flat import WORDS, Lent, Scratch, Space, on_host

#: A changed lane is named by 16 bits within a block of this many.
BLOCK_LANES = 1 << 16


class Extent(NamedTuple):
    """One extent of the snapshot. It is in pinned memory if the device has no room for it."""

    memory: torch.Tensor
    is_pinned: bool


class Differences(NamedTuple):
    """On the host. Without `ends`, the values are those of all lanes."""

    ends: torch.Tensor
    places: torch.Tensor
    old: torch.Tensor
    new: torch.Tensor

    def write_to(self, lanes: torch.Tensor) -> None:
        if not len(self.ends):
            lanes.copy_(self.new)
            return
        blocks = torch.repeat_interleave(self.ends.diff(prepend=self.ends.new_zeros(1)))
        lanes.index_copy_(0, blocks * BLOCK_LANES + self.places.view(torch.uint16).long(), self.new)


class ComparingSpace(Space):
    """A writer's arrays, which are packed to the workspace's tray."""

    def extent(self, size: int) -> Extent:
        with self._workspace.working():
            if (room := self._workspace.spare(size)) is not None:
                return Extent(room, is_pinned=False)
            return Extent(torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=True), is_pinned=True)

    def write(self, extent: Extent, lent: Lent) -> None:
        with self._workspace.working():
            _flat.upload(on_host(lent), extent.memory)

    def read(self, extent: Extent, lent: Lent) -> None:
        with self._workspace.working():
            _flat.download(extent.memory, on_host(lent))

    def take(self, extent: Extent, runs: Sequence[tuple[int, int, int]]) -> list[list[bytes]]:
        with self._workspace.turn, self._workspace.working():
            tray = self.memory()[: len(extent.memory)]
            found = [self._compare(extent, slice(start, end), WORDS[width]) for start, end, width in runs]
            if not extent.is_pinned:
                extent.memory.copy_(tray)
            elif not runs:
                _flat.download(tray, extent.memory)
        return [[field.numpy().tobytes() for field in it] for it in found]

    def memory(self) -> torch.Tensor:
        return self._workspace.tray

    def _compare(self, extent: Extent, run: slice, dtype: torch.dtype) -> Differences:
        scratch = Scratch(self._workspace.scratch)
        old, new = extent.memory[run].view(dtype), self.memory()[run].view(dtype)
        if not extent.is_pinned:
            return _differences(scratch, old, new)
        found = _differences(scratch, _flat.upload(old, scratch.take(dtype, len(old))), new)
        found.write_to(old)
        return found


def _differences(scratch: Scratch, old: torch.Tensor, new: torch.Tensor) -> Differences:
    differs = torch.ne(old, new, out=scratch.take(torch.bool, len(new)))
    # An empty result grows in place, into the room that was taken for it.
    indices = torch.nonzero(differs, out=scratch.take(torch.int64, len(new))[:0]).view(-1)
    count, width, blocks = len(indices), new.itemsize, -(-len(new) // BLOCK_LANES)
    sizes = [8 * blocks, width * count, width * count, 2 * count]
    if sum(sizes) > 2 * new.nbytes:
        nothing = torch.empty(0, dtype=torch.int64, device="cpu")
        return Differences(nothing, nothing, _flat.download(old), _flat.download(new))

    def fields(lists: torch.Tensor) -> Differences:
        ends, before, after, places = torch.split(lists, sizes)
        return Differences(
            ends.view(torch.int64), places.view(torch.int16), before.view(new.dtype), after.view(new.dtype)
        )

    there = fields(lists := scratch.take(torch.uint8, sum(sizes)))
    bounds = scratch.take(torch.int64, blocks)
    torch.arange(BLOCK_LANES, blocks * BLOCK_LANES + 1, BLOCK_LANES, out=bounds)
    torch.searchsorted(indices, bounds, out=there.ends)
    there.places.copy_(indices)
    torch.index_select(old, 0, indices, out=there.old)
    torch.index_select(new, 0, indices, out=there.new)
    return fields(_flat.download(lists))
