"""Noticing that tensors have been written by way of another mapping, in this process or another."""

from __future__ import annotations

import weakref
import zlib
from collections.abc import Iterable
from typing import NamedTuple

import torch
from torch.distributed.tensor import DTensor

from reshard import Reader

from .binding import Binding
from .overlap import is_foreign
from .values import backing, bytes_of, storages


class WeakTensor:
    """Where a plain tensor is. It keeps no memory alive."""

    def __init__(self, tensor: torch.Tensor) -> None:
        storage = tensor.untyped_storage()
        self._storage, self._memory = weakref.ref(storage), (storage.data_ptr(), storage.nbytes())
        self._dtype, self._form = tensor.dtype, (tensor.storage_offset(), tensor.shape, tensor.stride())

    def get(self) -> torch.Tensor | None:
        """The tensor, unless its memory has been freed or moved."""
        if (storage := self._storage()) is None or (storage.data_ptr(), storage.nbytes()) != self._memory:
            return None
        return torch.empty(0, dtype=self._dtype, device=storage.device).set_(storage, *self._form)


class SummedTensor(WeakTensor):
    """It remembers a checksum of the elements too."""

    def __init__(self, tensor: torch.Tensor) -> None:
        super().__init__(tensor)
        self._first = self._checksum()

    def has_changed(self) -> bool:
        return self._checksum() not in (None, self._first)

    def _checksum(self) -> int | None:
        return None if (tensor := self.get()) is None else zlib.crc32(bytes_of(tensor.cpu()).numpy().data)


class Private:
    """The host memory of some tensors that no other process can reach yet. It keeps none alive."""

    def __init__(self, tensors: Iterable[torch.Tensor] = ()) -> None:
        found = {it for tensor in tensors if tensor.is_cpu for it in storages(tensor)}
        self._storages = [weakref.ref(it) for it in found if not it.is_shared()]

    def has_become_shared(self) -> bool:
        """Other processes may then write it, and no sums were kept to notice that by."""
        return any((storage := it()) is not None and storage.is_shared() for it in self._storages)


class Left(NamedTuple):
    """What an apply has left in memory that other processes may reach."""

    summed: list[SummedTensor]
    #: The tensors that the binding lent its reader, which knows their sums.
    lent: list[WeakTensor] | None = None

    @classmethod
    def by_code(cls, tensors: Iterable[torch.Tensor]) -> Left:
        """The target's own code has filled them, so only they can say what they should hold."""
        local = (it._local_tensor if isinstance(it, DTensor) else it for it in tensors)
        return cls([SummedTensor(it) for one in local for it in backing(one) if is_foreign(it) and it.is_cpu])

    @classmethod
    def by_reader(cls, reader: Reader, tensors: Iterable[torch.Tensor]) -> Left | None:
        is_shared = reader._native.shares_arrays()
        return cls([], list(map(WeakTensor, tensors))) if is_shared else None

    def without_reader(self, binding: Binding) -> Left:
        """With the sums that the tensors have now, for when their reader goes on to another binding."""
        assert self.lent is not None
        return Left.by_code(it for at in binding.positions if (it := self.lent[at].get()) is not None)

    def is_overwritten(self, reader: Reader) -> bool:
        if self.lent is None:
            return any(it.has_changed() for it in self.summed)
        return reader._native.finds_overwritten(reader._arrays, [it.get() for it in self.lent])
