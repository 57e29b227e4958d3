"""Copies from host buffers into a model, in the forms that torch makes cheaply on an accelerator.

torch gathers a strided source on one core of the host. It casts or scatters on the device, through a
temporary tensor as large as the copy.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import TypeAlias

import torch

#: What a copy writes, and what it reads.
Pair: TypeAlias = tuple[torch.Tensor, torch.Tensor]

#: No copy needs more of the device's memory.
SCRATCH_BYTES = 1 << 26
#: A source with gaps is cut into parts down to this size. Below it the gaps are sent too.
RUN_BYTES = 1 << 20


class Uploads:
    """Copies that may be made in any order."""

    def __init__(self, pairs: Iterable[Pair]) -> None:
        self.plain: list[Pair] = []
        self._with_gaps: list[Pair] = []
        for to, read in (it for pair in pairs for it in parts_of(*pair)):
            is_plain = to.is_cpu or not read.is_cpu or read.is_contiguous()
            (self.plain if is_plain else self._with_gaps).append((to, read))
        self._ends = [to for to, _ in self.plain], [read for _, read in self.plain]

    def start(self) -> None:
        """Those to an accelerator are only queued."""
        if self.plain:
            torch._foreach_copy_(*self._ends, non_blocking=True)
        for to, read in self._with_gaps:
            sent = read.as_strided([_span(read)], [1]).to(to.device, non_blocking=True, copy=True)
            to.copy_(sent.as_strided(read.shape, read.stride(), 0))


def parts_of(to: torch.Tensor, read: torch.Tensor) -> Iterator[Pair]:
    """The same copy, with its axes in the order of what it reads, and in parts that need little scratch."""
    if not read.is_contiguous():
        order = sorted(range(read.ndim), key=read.stride, reverse=True)
        to, read = to.permute(order), read.permute(order)
    if rows := _rows_at_a_time(to, read):
        for parts in zip(torch.split(to, rows), torch.split(read, rows), strict=True):
            yield from parts_of(*(it.squeeze(0) for it in parts))
    else:
        yield to, read


def _rows_at_a_time(to: torch.Tensor, read: torch.Tensor) -> int | None:
    if not read.is_contiguous():
        if read[0].nbytes >= RUN_BYTES:
            return 1
    elif to.dtype == read.dtype and to.is_contiguous():
        return None
    size = _span(read) * max(read.itemsize, to.itemsize)
    return max(1, SCRATCH_BYTES * len(read) // size) if size > SCRATCH_BYTES else None


def _span(it: torch.Tensor) -> int:
    """The elements from its first to its last."""
    return 1 + sum((count - 1) * stride for count, stride in zip(it.shape, it.stride(), strict=True))
