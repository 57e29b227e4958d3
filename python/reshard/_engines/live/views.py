"""Views of storages, described so that they outlast the tensors that they were."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import NamedTuple

import torch

from .strided import Copy, between


class View(NamedTuple):
    """A tensor without its storage, for which it has a number."""

    memory: int
    dtype: torch.dtype
    device: torch.device
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    offset: int

    @property
    def nbytes(self) -> int:
        """Without those that it repeats."""
        counts = (count for count, stride in zip(self.shape, self.strides, strict=True) if stride)
        return math.prod(counts) * self.dtype.itemsize

    def packed(self) -> Copy:
        """The copy to a storage that starts at its first element, and has the same strides."""
        return between(self.dtype.itemsize, self.shape, (self.offset, self.strides), (0, self.strides))

    def on(self, storage: torch.UntypedStorage, start: int = 0) -> torch.Tensor:
        """A tensor like it, which starts at this byte."""
        return tensor_on(storage, self.dtype, start // self.dtype.itemsize, self.shape, self.strides)


def tensor_on(
    storage: torch.UntypedStorage,
    dtype: torch.dtype,
    offset: int,
    shape: Sequence[int],
    strides: Sequence[int],
) -> torch.Tensor:
    return torch.empty(0, dtype=dtype, device=storage.device).set_(storage, offset, shape, strides)


def ends_of(
    copy: Copy, read: torch.UntypedStorage, to: torch.UntypedStorage
) -> tuple[torch.Tensor, torch.Tensor]:
    """What a copy writes and what it reads, as tensors of the widest integers that fit."""
    dims = copy.dims if copy.dims and copy.dims[0][1:] == (1, 1) else ((1, 1, 1), *copy.dims)
    width = math.gcd(8, copy.start, copy.to, dims[0][0], *(stride for it in dims[1:] for stride in it[1:]))
    outer, dtype = dims[:0:-1], _INTEGERS[width]
    shape = [*(it[0] for it in outer), dims[0][0] // width]
    return (
        tensor_on(to, dtype, copy.to // width, shape, [*(it[2] // width for it in outer), 1]),
        tensor_on(read, dtype, copy.start // width, shape, [*(it[1] // width for it in outer), 1]),
    )


_INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
