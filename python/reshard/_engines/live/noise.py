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
#: Quantised weights are packed into these.
PACKED = (torch.uint8, torch.int8, torch.int32)


class Noise:
    """Values that any tensor could have. All tensors of a dtype share the memory that the largest needs.

    The second kind has no value in common with the first. With `real`, those tensors are as given.
    """

    def __init__(
        self, info: reshard.Info, *, is_second: bool = False, real: Mapping[str, torch.Tensor] | None = None
    ) -> None:
        self._info, self._is_second, self._real = info, is_second, real or {}
        self._starts = {name: 64 * (at % STARTS) for at, name in enumerate(info.tensors)}
        self._counts: dict[torch.dtype, int] = {}
        for it in info.tensors.values():
            self._counts[dtype_of(it)] = max(self._counts.get(dtype_of(it), 0), math.prod(it.shape))
        self._pools: dict[torch.dtype, NDArray[np.uint8]] = {}

    def tensor(self, name: str) -> torch.Tensor:
        """It has a storage of its own."""
        it = self._info.tensors[name := self._info.tensors[name].alias_of or name]
        if name in self._real:
            return self._real[name].clone()
        if 0 in it.shape:
            return torch.empty(it.shape, dtype=dtype_of(it), device="cpu")
        if (dtype := dtype_of(it)) not in self._pools:
            self._pools[dtype] = self._pool(dtype)
        own = self._pools[dtype][self._starts[name] * dtype.itemsize :][: nbytes(it)]
        return torch.frombuffer(own, dtype=dtype).view(it.shape)

    def shards(self, name: str) -> list[Shard]:
        return [Shard(name, self.tensor(name))]

    def release(self) -> None:
        """It makes the same values again when they are needed."""
        self._pools.clear()

    def _pool(self, dtype: torch.dtype) -> NDArray[np.uint8]:
        """The first kind is from a half to one and a half, which as integers are 0 or 1."""
        random = torch.Generator("cpu").manual_seed(int(self._is_second))
        if self._is_second and dtype in PACKED:
            size = [PERIOD * dtype.itemsize]
            period = torch.randint(2, 255, size, generator=random, dtype=torch.uint8, device="cpu")
        else:
            numbers = torch.rand(PERIOD, generator=random, dtype=torch.float32, device="cpu")
            period = (numbers + (2.5 if self._is_second else 0.5)).to(dtype).view(torch.uint8)
        return np.tile(period.numpy(), -(-(self._counts[dtype] + 64 * STARTS) // PERIOD))


def nbytes(tensor: reshard.TensorInfo) -> int:
    return math.prod(tensor.shape) * dtype_of(tensor).itemsize
