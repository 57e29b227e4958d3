"""From a scan's tensors to the core's shards."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any

import torch

from reshard import Shard
from reshard._shard import Views
from reshard._torch.device.devices import make_ready, sample
from reshard._torch.device.mirrors import Mirrors
from reshard._torch.device.workspace import Workspace, is_switched_on, readers_workspace, writers_workspace

from .boxes import Cut, views
from .overlap import is_foreign, overwritten, refuse_overlap
from .state import Entry, Local, Scan
from .values import assign, bytes_of, is_direct, values_of


class Binding:
    """The core's shards for some entries of a scan.

    They point at host buffers where a tensor is on an accelerator, or its memory is not its values. The
    shards of `discarded` names point at buffers that nothing reads. `files` are further shards, as they are.

    With a `workspace`, the core works on that device's tensors where they are. A target gets one only if it
    `may_stay` there and needs no host buffer. A source that `publishes` keeps the one that it first got.
    """

    def __init__(
        self,
        scan: Scan,
        entries: Mapping[str, Entry],
        options: Callable[[str], dict[str, Any]],
        previous: Binding | None,
        discarded: Collection[str] = (),
        files: Sequence[Shard] = (),
        *,
        may_stay: bool = False,
        publishes: bool = False,
    ) -> None:
        chosen = [(name, local) for name, entry in entries.items() for local in entry.locals]
        buffers: dict[int, torch.Tensor] = {}
        self._mirrored: list[int] = []
        self._indirect: list[tuple[str, int, torch.Tensor]] = []
        self._computed: dict[int, torch.Tensor] = {}
        # Under a checkpoint's names, one tensor may be in several entries.
        used = {position: name for name, (position, _) in chosen}
        for position, name in used.items():
            tensor = scan.tensors[position]
            if name in discarded:
                buffers[position] = room_like(tensor)
            elif position in scan.computed:
                buffers[position] = self._computed[position] = room_like(tensor)
            elif not (scan.all_direct or is_direct(tensor)):
                buffers[position] = room_like(tensor)
                self._indirect.append((name, position, buffers[position]))
            elif not tensor.is_cpu:
                self._mirrored.append(position)
        #: The positions of the scan's tensors that have shards.
        self.positions = used.keys()
        self._used = {position: name for position, name in used.items() if name not in discarded}
        foreign = [] if publishes else [at for at in self._mirrored if is_foreign(scan.tensors[at])]
        self.workspace: Workspace | None = None
        if publishes:
            self._stay_to_publish(
                scan, [(local, options(name)["store_as"]) for name, local in chosen], previous, files
            )
        elif may_stay and not (files or foreign) and len(self._mirrored) == len(used) and is_switched_on():
            self.workspace = readers_workspace(self._remote(scan), previous.workspace if previous else None)
            self._mirrored = [] if self.workspace else self._mirrored
        remote = self._remote(scan)
        self._mirrors: Mirrors = (
            previous._mirrors if previous and previous._mirrors.fit(remote) else Mirrors(remote)
        )
        buffers.update(zip(self._mirrored, self._mirrors.buffers, strict=True))
        self._read_back = {position: buffers[position] for position in foreign}
        #: Whether some shards are the caller's own memory.
        self.borrows = len(buffers) < len(used)
        #: Whether some are its own, from which `upload` fills tensors.
        self.has_buffers = bool(self._mirrored or self._indirect)
        self._sampled = sample(scan.tensors)

        self.shards, self._files = Views(files, self.workspace), {(it.name, it.array.nbytes) for it in files}
        self._fingerprint, self.adapters = scan.fingerprint, scan.adapters
        self._to_compute = scan.computed
        self._geometry: list[tuple[str, Cut, torch.dtype, dict[str, Any]]] = []
        for name, (position, cut) in chosen:
            array, keywords = buffers.get(position, scan.tensors[position]), options(name)
            self._geometry.append((name, cut, array.dtype, keywords))
            first = len(self.shards)
            self.shards.extend(shards_of(name, array, cut, keywords))
            if position not in buffers:
                self.shards.positions.update(dict.fromkeys(range(first, len(self.shards)), position))
        self.borrow(scan)

    def _stay_to_publish(
        self,
        scan: Scan,
        stored: Sequence[tuple[Local, torch.dtype | None]],
        previous: Binding | None,
        files: Sequence[Shard],
    ) -> None:
        """Take a workspace, and leave on its device the tensors that it can store as the host would."""
        if not (previous.workspace if previous else self._mirrored and is_switched_on()):
            return
        able, stored_bytes = set(self._mirrored), sum(it.array.nbytes for it in files)
        for (position, cut), dtype in stored:
            own = scan.tensors[position].dtype
            # No cast gives more than four bytes.
            stored_bytes += sum(math.prod(box.size) for box in cut.boxes) * max(own.itemsize, 4 * bool(dtype))
            if dtype not in (None, own) and (own, dtype) != (torch.float32, torch.bfloat16):
                able.discard(position)
        if previous is None:
            others = sum(scan.tensors[at].nbytes for at in self._used if at not in able)
            self.workspace = writers_workspace([scan.tensors[at] for at in able], others, stored_bytes)
        else:
            self.workspace = previous.workspace
        device = self.workspace.device if self.workspace else None
        self._mirrored = [at for at in self._mirrored if at not in able or scan.tensors[at].device != device]

    def fits(self, scan: Scan) -> bool:
        """Whether the scan found the same memory, under the same names."""
        is_alike = scan.adapters == self.adapters and scan.computed == self._to_compute
        if fits := is_alike and scan.fingerprint == self._fingerprint:
            # The next scan most likely has these very items, which are the quickest to compare.
            self._fingerprint = scan.fingerprint
        return fits

    def samples(self, scan: Scan) -> Iterator[torch.Tensor]:
        """Those tensors of a scan that `make_ready` must see."""
        return map(scan.tensors.__getitem__, self._sampled)

    def refuse_overlap(self, scan: Scan) -> None:
        """For a target. The core checks only the shards, which may be buffers."""
        if self._mirrored or self._indirect:
            refuse_overlap((name, scan.tensors[position]) for position, name in self._used.items())

    def let_go(self) -> None:
        """Drop every reference to the caller's memory, so that offloading frees it. `borrow` undoes this."""
        self._mirrors.let_go()
        self.shards.lent.clear()
        if self.borrows:
            self.shards.clear()

    def borrow(self, scan: Scan) -> None:
        """Lend the core the tensors of a scan that fits this binding."""
        self.shards.lent[:] = scan.tensors

    def differences(self, other: Binding) -> set[str]:
        """The names that keep one writer or reader from serving both bindings."""
        pairs = itertools.zip_longest(self._geometry, other._geometry)
        files = {name for name, _ in self._files ^ other._files}
        return next(({one[0] for one in pair if one} for pair in pairs if pair[0] != pair[1]), files)

    def _remote(self, scan: Scan) -> list[torch.Tensor]:
        return [scan.tensors[position] for position in self._mirrored]

    def download(self, scan: Scan) -> None:
        """Brings the host buffers up to date with the tensors."""
        make_ready(self.samples(scan))
        if self.workspace is not None:
            self.workspace.wait_for_caller()
        self._mirrors.download(self._remote(scan))
        for name, position, buffer in self._indirect:
            buffer.copy_(values_of(name, scan.tensors[position]))
        for position, values in scan.compute():
            if position in self._computed:
                self._computed[position].copy_(values)

    def own_values(self) -> dict[int, torch.Tensor]:
        """By position, what `download` has made of the tensors whose memory isn't what is published."""
        return self._computed | {position: buffer for _, position, buffer in self._indirect}

    def reserve(self, scan: Scan) -> None:
        """Make the device ready to be written. Memory that `upload` needs is kept until `let_go`."""
        if self.workspace is not None:
            self.workspace.wait_for_caller()
        self._mirrors.reserve(self._remote(scan))

    def upload(self, scan: Scan) -> None:
        """Brings the tensors up to date with the host buffers."""
        self._mirrors.upload(self._remote(scan))
        for name, position, buffer in self._indirect:
            tensor = scan.tensors[position]
            # A copy, since a wrapper may keep what it is given.
            assign(name, tensor, buffer.to(tensor.device, copy=True))
        for position, buffer in self._read_back.items():
            if not torch.equal(bytes_of(scan.tensors[position].cpu()), bytes_of(buffer)):
                raise overwritten(self._used[position])


def room_like(tensor: torch.Tensor) -> torch.Tensor:
    """A new plain host tensor of the same shape and dtype."""
    # A buffer made in inference mode could not be written outside it.
    with torch.inference_mode(False):
        return torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu")


def shards_of(name: str, array: torch.Tensor, cut: Cut, keywords: dict[str, Any]) -> list[Shard]:
    offsets = [box.offset for box in cut.boxes] or [(0,) * array.ndim]
    boxes = zip(offsets, _arrays(array, cut), strict=True)
    return [Shard(name, view, offset, cut.shape, **keywords) for offset, view in boxes]


def _arrays(tensor: torch.Tensor, cut: Cut) -> list[torch.Tensor]:
    # An empty shard still has its shape and dtype checked.
    return views(tensor, cut) if cut.boxes else [tensor]
