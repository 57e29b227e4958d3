"""Every tensor that a model can reach, and a digest of each."""

from __future__ import annotations

import contextlib
import functools
import logging
import operator
import types
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple

import torch

from .. import progress
from .tape import leaves

#: How many attributes, items or closures away from a module a tensor may be.
DEPTH = 6
#: These attributes are large, no load writes them, and an engine may unmap their memory for an update.
CACHES = ("kv_cache",)
#: A digest takes so much of a tensor at a time.
CHUNK_BYTES = 1 << 21

_ITEM: Any = operator.getitem
_OPAQUE = (torch.nn.Module, type, types.ModuleType, logging.Logger, str, int, float, types.NoneType)


class Found(NamedTuple):
    path: str
    tensor: torch.Tensor
    #: `holder[key]` is the tensor.
    holder: Any
    key: Any


def reachable(model: torch.nn.Module) -> list[Found]:
    found: list[Found] = []
    caches = [vars(module).get(key) for module in model.modules() for key in CACHES]
    # It keeps what it has seen, so that no id is used again.
    seen: dict[int, Any] = {}
    with torch._C.DisableTorchFunction():
        for name, module in model.named_modules():
            _walk(name, vars(module), DEPTH, seen, found)
        # A layer may keep a view of its cache under any name.
        unread = {it.untyped_storage() for it in leaves(caches, torch.Tensor)}
        return [
            it
            for it in found
            if it.tensor.layout is not torch.strided or it.tensor.untyped_storage() not in unread
        ]


def paths(model: torch.nn.Module) -> set[str]:
    return {it.path for it in reachable(model)}


def digests(found: Iterable[Found]) -> dict[str, int]:
    """They are summed on the tensors' own devices."""
    known: dict[object, int] = {}
    by_path = {}
    with torch._C.DisableTorchFunction():
        for path, tensor, *_ in found:
            it = tensor.detach().to_dense()
            key = it.data_ptr(), it.device, it.dtype, it.shape, it.stride()
            if key not in known or tensor.layout is not torch.strided:
                known[key] = hash((it.shape, *torch.stack(list(_sums(it))).tolist()))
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


def _walk(path: str, holder: Any, depth: int, seen: dict[int, Any], found: list[Found]) -> None:
    for key, it in list(holder.items() if isinstance(holder, dict) else enumerate(holder)):
        if isinstance(it, _OPAQUE) or (isinstance(key, str) and key in CACHES):
            continue
        own = path if key in ("_parameters", "_buffers") else f"{path}.{key}".removeprefix(".")
        if isinstance(it, torch.Tensor) and it.numel() and not it.is_meta:
            found.append(Found(own, it, holder, key))
        if depth > 1 and id(it) not in seen and (inner := _contents(it)):
            seen[id(it)] = it
            _walk(own, inner, depth - 1, seen, found)


def _contents(it: Any) -> Any:
    if isinstance(it, dict | list | tuple):
        return it
    if isinstance(it, functools.partial):
        return [it.func, it.args, it.keywords]
    if isinstance(it, types.MethodType):
        return [it.__self__]
    if isinstance(it, types.FunctionType):
        cells = []
        for cell in it.__closure__ or ():
            with contextlib.suppress(ValueError):
                cells.append(cell.cell_contents)
        return cells
    own = getattr(it, "__dict__", None)
    return own if isinstance(own, dict) else None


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
