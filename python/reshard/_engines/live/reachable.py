"""Every tensor that a model can reach, and a digest of each."""

from __future__ import annotations

import functools
import itertools
import operator
import sys
import weakref
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from reshard import _native
from reshard._torch.tensors.values import memory_of

from .. import progress
from .holders import PASSED_OVER, Walk, items_of, path_of
from .tape import leaves

#: A digest takes so much of a tensor at a time.
CHUNK_BYTES = 1 << 21
#: On the host it takes a tensor as rows of so many words, on up to so many threads.
ROW_WORDS, THREADS = 1024, 4

_ITEM: Any = operator.getitem


class Found(NamedTuple):
    path: str
    tensor: torch.Tensor
    #: `holder[key]` is the tensor.
    holder: Any
    key: Any


def reachable(model: torch.nn.Module) -> list[Found]:
    with torch._C.DisableTorchFunction():
        unread = kv_storages(model)
        return [
            Found(path_of(path, key), it, holder, key)
            for path, holder, _ in Walk(model).holders
            for key, it in items_of(holder)
            if issubclass(type(it), torch.Tensor) and key not in PASSED_OVER and it.numel() and not it.is_meta
            if it.layout is not torch.strided or it.untyped_storage() not in unread
        ]


def numbers(model: torch.nn.Module) -> dict[str, str]:
    """All that it can reach, by their paths."""
    return {
        path_of(path, key): repr(it)
        for path, holder, _ in Walk(model).holders
        for key, it in items_of(holder)
        if issubclass(type(it), int | float) and key not in PASSED_OVER and not isinstance(holder, set)
    }


def kv_storages(model: torch.nn.Module) -> set[torch.UntypedStorage]:
    """A layer may keep a view of its cache under any name."""
    caches = [vars(module).get("kv_cache") for module in model.modules()]
    return {it.untyped_storage() for it in leaves(caches, torch.Tensor)}


def digests(found: Iterable[Found]) -> dict[str, int]:
    """They are summed on the tensors' own devices."""
    known: dict[object, int] = {}
    by_path = {}
    with torch._C.DisableTorchFunction():
        for path, tensor, *_ in found:
            it = tensor.detach().to_dense()
            key = it.data_ptr(), it.device, it.dtype, it.shape, it.stride()
            if key not in known or tensor.layout is not torch.strided:
                known[key] = hash((it.shape, *(_host_sums(it) or torch.stack(list(_sums(it))).tolist())))
            by_path[path] = known[key]
    return by_path


class Addresses:
    """Where those of a model's tensors are that lie in some storages."""

    def __init__(self, found: Iterable[Found], storages: Collection[torch.UntypedStorage]) -> None:
        with torch._C.DisableTorchFunction():
            own = [it for it in found if it.tensor.layout is torch.strided]
            own = [it for it in own if it.tensor.untyped_storage() in storages]
        self._holders: list[Any] = [it.holder for it in own]
        self._keys: list[Any] = [it.key for it in own]
        self._addresses = self._now()

    def have_moved(self) -> bool:
        try:
            return self._now() != self._addresses
        except (LookupError, TypeError):
            return True

    def _now(self) -> list[int]:
        with torch._C.DisableTorchFunction():
            return list(map(torch.Tensor.data_ptr, map(_ITEM, self._holders, self._keys)))


class Renewed:
    """The tensors that each load makes anew, where a map keeps the objects.

    A cache may tell old weights by their identity. It must then refer to them, if only weakly.
    """

    def __init__(self, found: Iterable[Found]) -> None:
        paths = {id(it.tensor): (it.path, it.tensor) for it in found}.values()
        self._paths, self._tensors = [it for it, _ in paths], [it for _, it in paths]
        self._counts: list[int] = []

    def settle(self) -> None:
        """For when only the model and the map refer to them."""
        self._counts = self._now()

    def taken(self) -> list[str]:
        """The paths of those that something else has since referred to."""
        return list(itertools.compress(self._paths, map(operator.gt, self._now(), self._counts)))

    def _now(self) -> list[int]:
        strong, weak = map(sys.getrefcount, self._tensors), map(weakref.getweakrefcount, self._tensors)
        return list(map(operator.add, strong, weak))


def _host_sums(it: torch.Tensor) -> list[int]:
    """A plain tensor on the host takes one pass, where torch would make three."""
    if type(it) is not torch.Tensor or not it.is_cpu or not it.is_contiguous():
        return []
    if it.untyped_storage().nbytes() < int(it.storage_offset()) * it.itemsize + it.nbytes:
        raise ValueError("a tensor's memory has been freed")
    progress.note()
    flat, keys = np.frombuffer(memory_of(it), np.uint8), _keys()
    width, sums = 4 * ROW_WORDS, []
    for start in range(0, whole := len(flat) // width * width, width * len(keys)):
        rows = flat[start : min(whole, start + width * len(keys))]
        sums.append(_native.keyed_sum(rows, keys[: len(rows) // width], keys[-ROW_WORDS:], THREADS))
    return [*sums, hash(flat[whole:].tobytes())]


@functools.cache
def _keys() -> NDArray[np.uint64]:
    return _factors(torch.device("cpu")).numpy().view(np.uint64)


def _sums(it: torch.Tensor) -> Iterator[torch.Tensor]:
    if it.nbytes > CHUNK_BYTES:
        rows = CHUNK_BYTES * len(it) // it.nbytes
        for part in torch.split(it, rows) if rows else it.unbind():
            yield from _sums(part)
        return
    progress.note()
    words = torch.zeros(-(-it.nbytes // 8), dtype=torch.int64, device=it.device)
    words.view(torch.uint8)[: it.nbytes].view(it.dtype).view(it.shape).copy_(it)
    yield words.mul_(_factors(it.device)[: len(words)]).sum()


@functools.cache
def _factors(device: torch.device) -> torch.Tensor:
    """They are odd, so any one word that differs changes a sum."""
    random = torch.Generator("cpu").manual_seed(0)
    return (
        torch.randint(1 << 62, [CHUNK_BYTES // 8], generator=random, device="cpu").mul_(2).add_(1).to(device)
    )
