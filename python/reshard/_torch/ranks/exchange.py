"""What the ranks of a publish tell each other, if they merge a sharded LoRA or share blocks of FP8.

It all goes through votes. A collective on the job's group would have no timeout, and would pair with whatever
a failed rank calls next.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING

import torch

from reshard import Conflict, InvalidArgument
from reshard._torch.tensors.state import Scan

from .team import Call, Team

if TYPE_CHECKING:
    from reshard._torch.peft.lora import Merge

#: About this much of the LoRA's own tensors is gathered at once. One collective for each would cost more than
#: all the merging.
GATHERED_BYTES = 16 << 20


class Exchange:
    """One rank's part. `series` is the same on all ranks of a publisher, and 0 if they exchange nothing."""

    def __init__(self, model: str, team: Team, series: int) -> None:
        self._model, self._team, self._series = model, team if series else Team(None), series
        self._has_left = False
        #: The sizes of the sharded tensors that this rank gathered last, and of those that any rank did.
        self._own: dict[str, int] = {}
        self._all: dict[str, int] = {}

    def begin(self, look: Callable[[], Scan], label: str, timeout: float | None) -> tuple[Scan, Call]:
        """Take a scan, and give it what it needs of other ranks to merge. All must have the same `label`."""
        if self._has_left:
            raise Conflict("an earlier publish has failed; make a new Publisher on every rank")
        call = self._team.call(f"publish() of {self._model!r}", timeout, series=self._series)
        found: list[tuple[Scan, dict[str, int]]] = []

        def prepare() -> tuple[str, bool]:
            scan = look()
            found.append((scan, own := sharded_sizes(scan, self._team)))
            return label, own != self._own

        labels, changes = zip(*call.agree(prepare), strict=True)
        if len(steps := sorted(set(labels))) > 1:
            raise InvalidArgument(
                f"ranks that merge or quantise together must be at one step, but gave {' and '.join(steps)}"
            )
        scan, self._own = found.pop()
        if any(changes):
            self._all = _union(call.distinct(lambda: self._own))
        for sizes in _batches(self._all):
            # Each byte is zero except on the ranks that have it.
            flat = call.maximum(partial(self._own_bytes, scan.merge, sizes))
            for key, whole in self._parts(flat, sizes):
                assert scan.merge is not None
                scan.merge.take_whole(key, whole)
        return scan, call

    def leave(self) -> None:
        """After any failure, since the other ranks may be waiting in this publish or their next."""
        self._has_left = self._team.size > 1
        self._team.leave(self._series)

    def _own_bytes(self, merge: Merge | None, sizes: Mapping[str, int]) -> torch.Tensor:
        flat = torch.zeros(sum(sizes.values()), dtype=torch.uint8, device="cpu")
        for key, whole in self._parts(flat, sizes):
            assert merge is not None
            whole.copy_(merge.own_bytes(key))
        return flat

    def _parts(self, flat: torch.Tensor, sizes: Mapping[str, int]) -> Iterator[tuple[str, torch.Tensor]]:
        parts = zip(sizes, torch.split(flat, list(sizes.values())), strict=True)
        return ((key, it) for key, it in parts if key in self._own)


def sharded_sizes(scan: Scan, team: Team) -> dict[str, int]:
    """The bytes of each tensor that this rank needs whole, and has only a part of."""
    return {} if scan.merge is None else scan.merge.sharded_sizes(team.members)


def _union(of_ranks: list[dict[str, int]]) -> dict[str, int]:
    sizes: dict[str, int] = {}
    for key, size in (item for it in of_ranks for item in it.items()):
        if sizes.setdefault(key, size) != size:
            raise InvalidArgument(f"the ranks give tensor {key!r} different shapes or dtypes")
    return sizes


def _batches(sizes: Mapping[str, int]) -> Iterator[dict[str, int]]:
    batch, total = {}, 0
    for key, size in sizes.items():
        batch[key], total = size, total + size
        if total >= GATHERED_BYTES:
            yield batch
            batch, total = {}, 0
    if total:
        yield batch
