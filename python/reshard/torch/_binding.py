"""From a scan's tensors to the core's shards."""

from __future__ import annotations

import itertools
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import torch

from reshard import Shard

from ._boxes import Cut
from ._mirrors import Mirrors
from ._state import Entry, Scan
from ._values import assign, is_direct, values_of


class Binding:
    """The core's shards for some entries of a scan.

    They point at host buffers where a tensor is on an accelerator, or its memory is not its values. The
    shards of `discarded` names point at buffers that nothing reads.
    """

    def __init__(
        self,
        scan: Scan,
        entries: Mapping[str, Entry],
        options: Callable[[str], dict[str, Any]],
        previous: Binding | None,
        discarded: Collection[str] = (),
    ) -> None:
        chosen = [(name, local) for name, entry in entries.items() for local in entry.locals]
        buffers: dict[int, torch.Tensor] = {}
        self._mirrored: list[int] = []
        self._indirect: list[tuple[str, int, torch.Tensor]] = []
        for name, (position, _) in chosen:
            tensor = scan.tensors[position]
            if name in discarded:
                buffers[position] = room_like(tensor)
            elif not (scan.all_direct or is_direct(tensor)):
                buffers[position] = room_like(tensor)
                self._indirect.append((name, position, buffers[position]))
            elif not tensor.is_cpu:
                self._mirrored.append(position)
        remote = self._remote(scan)
        self._mirrors: Mirrors = (
            previous._mirrors if previous and previous._mirrors.fit(remote) else Mirrors(remote)
        )
        buffers.update(zip(self._mirrored, self._mirrors.buffers, strict=True))
        #: Whether some shards are the caller's own memory.
        self.borrows = len(buffers) < len(chosen)
        #: The memory that `let_go` gave back, or None before that.
        self.returned: list[weakref.ref[torch.UntypedStorage]] | None = None
        self._borrowed: list[torch.Tensor] = []

        self.shards: list[Shard] = []
        self.fingerprint = scan.fingerprint
        self._geometry: list[tuple[str, Cut, torch.dtype, dict[str, Any]]] = []
        for name, (position, cut) in chosen:
            array = buffers.get(position)
            if array is None:
                # Detached, so that the shard stays what it is when a parameter's `.data` is replaced.
                array = scan.tensors[position].detach()
                self._borrowed.append(array)
            keywords = options(name)
            self._geometry.append((name, cut, array.dtype, keywords))
            self.shards += shards_of(name, array, cut, keywords)

    def placeholders(self) -> list[Shard]:
        """Shards with the same boxes that take no memory. They can only be read."""
        return [
            shard
            for name, cut, dtype, keywords in self._geometry
            for shard in shards_of(
                name, torch.empty((), dtype=dtype, device="cpu").expand(cut.local_shape), cut, keywords
            )
        ]

    def let_go(self) -> None:
        """Drop the shards, and with them every reference to the caller's memory."""
        self.returned = [weakref.ref(it.untyped_storage()) for it in self._borrowed if it.numel()]
        self.shards, self._borrowed = [], []

    def differences(self, other: Binding) -> set[str]:
        """The names that keep one writer or reader from serving both bindings."""
        pairs = itertools.zip_longest(self._geometry, other._geometry)
        return next(({one[0] for one in pair if one} for pair in pairs if pair[0] != pair[1]), set())

    def _remote(self, scan: Scan) -> list[torch.Tensor]:
        return [scan.tensors[position] for position in self._mirrored]

    def download(self, scan: Scan) -> None:
        """Brings the host buffers up to date with the tensors."""
        self._mirrors.download(self._remote(scan))
        for name, position, buffer in self._indirect:
            buffer.copy_(values_of(name, scan.tensors[position]))

    def upload(self, scan: Scan) -> None:
        """Brings the tensors up to date with the host buffers."""
        self._mirrors.upload(self._remote(scan))
        for name, position, buffer in self._indirect:
            tensor = scan.tensors[position]
            # A copy, since a wrapper may keep what it is given.
            assign(name, tensor, buffer.to(tensor.device, copy=True))


def room_like(tensor: torch.Tensor) -> torch.Tensor:
    """A new plain host tensor of the same shape and dtype."""
    # A buffer made in inference mode could not be written outside it.
    with torch.inference_mode(False):
        return torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")


def shards_of(name: str, array: torch.Tensor, cut: Cut, keywords: dict[str, Any]) -> list[Shard]:
    return [Shard(name, view, offset, cut.shape, **keywords) for offset, view in _views(array, cut)]


def _views(array: torch.Tensor, cut: Cut) -> Iterator[tuple[tuple[int, ...], torch.Tensor]]:
    if len(cut.boxes) <= 1:
        # An empty shard still has its shape and dtype checked.
        yield (cut.boxes[0].offset if cut.boxes else (0,) * array.ndim), array
        return
    for box in cut.boxes:
        yield (
            box.offset,
            array[tuple(slice(at, at + n) for at, n in zip(box.local_offset, box.size, strict=True))],
        )
