"""Values for a load that needs no version."""

from __future__ import annotations

import math
from collections.abc import Mapping

import numpy as np
import torch
from numpy.typing import NDArray

import reshard
from reshard import Shard
from reshard._torch.tensors.dtypes import dtype_of

#: The noise repeats after so many elements, and each tensor starts at one of `STARTS` places in it.
PERIOD, STARTS = 65521, 61
#: The powers of two that the second kind lies between.
SMALLEST, LARGEST = -14, 4
#: Quantised weights are packed into these.
PACKED = (torch.uint8, torch.int8, torch.int32)


class Noise:
    """Values that any tensor could have. All tensors of a dtype share the memory that the largest needs.

    The second kind stands for a real version in a map's check, so a step that the tape has missed must show
    in it. It has both signs, zeros and a wide range, but for scales, which loaders take to be positive.
    With `real`, those tensors are as given.
    """

    def __init__(
        self, info: reshard.Info, *, is_second: bool = False, real: Mapping[str, torch.Tensor] | None = None
    ) -> None:
        self._info, self._is_second, self._real = info, is_second, real or {}
        self._starts = {name: 64 * (at % STARTS) for at, name in enumerate(info.tensors)}
        self._counts: dict[tuple[torch.dtype, bool], int] = {}
        for it in info.tensors.values():
            self._counts[self._kind(it)] = max(self._counts.get(self._kind(it), 0), math.prod(it.shape))
        self._pools: dict[tuple[torch.dtype, bool], NDArray[np.uint8]] = {}

    def tensor(self, name: str) -> torch.Tensor:
        """It has a storage of its own."""
        it = self._info.tensors[name := self._info.tensors[name].alias_of or name]
        if name in self._real:
            return self._real[name].clone()
        if 0 in it.shape:
            return torch.empty(it.shape, dtype=dtype_of(it), device="cpu")
        dtype, _ = kind = self._kind(it)
        if kind not in self._pools:
            self._pools[kind] = self._pool(*kind)
        own = self._pools[kind][self._starts[name] * dtype.itemsize :][: nbytes(it)]
        return torch.frombuffer(own, dtype=dtype).view(it.shape)

    def shards(self, name: str) -> list[Shard]:
        return [Shard(name, self.tensor(name))]

    def release(self) -> None:
        """It makes the same values again when they are needed."""
        self._pools.clear()

    def _kind(self, it: reshard.TensorInfo) -> tuple[torch.dtype, bool]:
        return dtype_of(it), self._is_second and "scale" not in it.name

    def _pool(self, dtype: torch.dtype, is_wide: bool) -> NDArray[np.uint8]:
        """The first kind is from a half to one and a half, which as integers are 0 or 1."""
        random = torch.Generator("cpu").manual_seed(int(self._is_second))
        if self._is_second and dtype in PACKED:
            size = [PERIOD * dtype.itemsize]
            period = torch.randint(2, 255, size, generator=random, dtype=torch.uint8, device="cpu")
        elif is_wide and dtype.is_floating_point and dtype.is_signed:
            numbers = torch.rand(PERIOD, generator=random, dtype=torch.float32, device="cpu")
            numbers = (numbers * (LARGEST - SMALLEST) + SMALLEST).exp2()
            numbers[1::2] *= -1
            numbers[2::7] = 0
            period = numbers.to(dtype).view(torch.uint8)
        else:
            numbers = torch.rand(PERIOD, generator=random, dtype=torch.float32, device="cpu")
            period = (numbers + (2.5 if self._is_second else 0.5)).to(dtype).view(torch.uint8)
        return np.tile(period.numpy(), -(-(self._counts[dtype, is_wide] + 64 * STARTS) // PERIOD))


def nbytes(tensor: reshard.TensorInfo) -> int:
    return math.prod(tensor.shape) * dtype_of(tensor).itemsize
