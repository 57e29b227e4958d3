"""From a scan's tensors to the core's shards."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch

from reshard import Shard

from ._boxes import Cut
from ._mirrors import Mirrors
from ._state import Entry, Scan


class Binding:
    """The core's shards for some entries of a scan. Those of accelerator tensors point at host buffers."""

    def __init__(
        self,
        scan: Scan,
        entries: Mapping[str, Entry],
        options: Callable[[str], dict[str, Any]],
        previous: Binding | None,
    ) -> None:
        chosen = [(name, local) for name, entry in entries.items() for local in entry.locals]
        self._mirrored = [local.position for _, local in chosen if not scan.tensors[local.position].is_cpu]
        remote = self._remote(scan)
        self._mirrors: Mirrors = (
            previous._mirrors if previous and previous._mirrors.fit(remote) else Mirrors(remote)
        )
        #: Whether the shards can be written without touching the caller's tensors.
        self.all_mirrored = bool(chosen) and len(remote) == len(chosen)
        buffers = dict(zip(self._mirrored, self._mirrors.buffers, strict=True))

        self.shards: list[Shard] = []
        self.fingerprint = scan.fingerprint
        self._geometry: list[tuple[str, Cut, torch.dtype, dict[str, Any]]] = []
        for name, (position, cut) in chosen:
            # Detached, so that the shard stays what it is when a parameter's `.data` is replaced.
            array = buffers[position] if position in buffers else scan.tensors[position].detach()
            keywords = options(name)
            self._geometry.append((name, cut, array.dtype, keywords))
            for offset, view in _views(array, cut):
                self.shards.append(Shard(name, view, offset=offset, shape=cut.shape, **keywords))

    def differences(self, other: Binding) -> set[str]:
        """The names that keep one writer or reader from serving both bindings."""
        pairs = itertools.zip_longest(self._geometry, other._geometry)
        return next(({one[0] for one in pair if one} for pair in pairs if pair[0] != pair[1]), set())

    def _remote(self, scan: Scan) -> list[torch.Tensor]:
        return [scan.tensors[position] for position in self._mirrored]

    def download(self, scan: Scan) -> None:
        """Brings the shards up to date with the accelerator's tensors."""
        self._mirrors.download(self._remote(scan))

    def upload(self, scan: Scan) -> None:
        """Brings the accelerator's tensors up to date with the shards."""
        self._mirrors.upload(self._remote(scan))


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
