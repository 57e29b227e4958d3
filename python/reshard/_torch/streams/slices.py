"""Feeding an engine's `load_weights` from only the boxes that it reads.

Such a loader takes whole tensors, and slices this rank's part out of each. In a rehearsal it gets tensors
that have no values, and note what it reads. From then on it gets tensors that have values only there.
"""

from __future__ import annotations

import contextlib
import math
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves, tree_map_only

from reshard import Conflict

#: Where a box starts and stops on each axis.
Bounds: TypeAlias = tuple[tuple[int, int], ...]


class Unforeseen(Conflict):
    """A loader has read elements that it didn't in its rehearsal."""


@dataclass(eq=False)
class Reads:
    """What a loader does with one tensor."""

    name: str
    shape: tuple[int, ...]
    boxes: list[Bounds] = field(default_factory=list)
    #: Whether it changes the tensor, or computes with all of it.
    is_whole: bool = False
    #: The dtypes that it copies the tensor to.
    dtypes: set[torch.dtype] = field(default_factory=set)
    #: The boxes' values. A rehearsal has none.
    buffers: Sequence[torch.Tensor] | None = None
    _views: list[weakref.ref[torch.Tensor]] = field(default_factory=list)

    def is_kept(self) -> bool:
        """Whether the loader still has the tensor, and so might read more of it later."""
        return any(it() is not None for it in self._views)

    def _values(self, view: torch.Tensor, *, is_copied: bool) -> torch.Tensor:
        """Those of a view of the whole tensor. In a rehearsal the result is on the meta device."""
        if not view.numel():
            return view if self.buffers is None else torch.empty_like(view, device="cpu")
        box = _bounds(view, self.shape)
        at = next((at for at, it in enumerate(self.boxes) if _contains(it, box)), None)
        if self.buffers is None:
            self.is_whole |= not is_copied and box == tuple((0, it) for it in self.shape)
            if at is None:
                self.boxes = [*(it for it in self.boxes if not _contains(box, it)), box]
            return view
        if at is None:
            raise Unforeseen(
                f"the engine's loader has come to read another part of {self.name!r}; update again"
            )
        buffer, corner = self.buffers[at].view(view.dtype), [start for start, _ in self.boxes[at]]

        def distance(index: Iterable[int]) -> int:
            return sum(it * stride for it, stride in zip(index, buffer.stride(), strict=True))

        start = distance(_index(int(view.storage_offset()), self.shape)) - distance(corner)
        strides = [distance(_index(it, self.shape)) for it in view.stride()]
        return buffer.as_strided(view.shape, strides, buffer.storage_offset() + start)


def sliced(reads: Reads, dtype: torch.dtype) -> torch.Tensor:
    """A host tensor of the whole shape. To read it outside the boxes raises `Unforeseen`."""
    return _Sliced.of(reads, torch.empty(reads.shape, dtype=dtype, device="meta"))


@contextlib.contextmanager
def rehearsal(model: torch.nn.Module) -> Iterator[None]:
    """In the block, loaders write to no older memory, and may compute with the tensors of `sliced`."""
    plain = (it for module in model.modules() for it in vars(module).values() if isinstance(it, torch.Tensor))
    tensors = [(it, it.data) for it in (*model.parameters(), *model.buffers(), *plain) if not it.is_meta]
    try:
        with _Guard():
            yield
    finally:
        for tensor, data in tensors:
            tensor.data = data


class _Sliced(torch.Tensor):
    _reads: Reads
    #: The same view of a meta tensor.
    _view: torch.Tensor

    @classmethod
    def of(cls, reads: Reads, view: torch.Tensor) -> _Sliced:
        layout: Any = {"strides": view.stride(), "storage_offset": view.storage_offset(), "dtype": view.dtype}
        made = torch.Tensor._make_wrapper_subclass(cls, view.shape, device=torch.device("cpu"), **layout)
        made._reads, made._view = reads, view
        if reads.buffers is None:
            reads._views.append(weakref.ref(made))
        return made

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        kwargs, first = kwargs or {}, args[0]
        if function.is_view and isinstance(first, cls):
            views = _viewed(function, first._view, args[1:], kwargs)
            if views is not None:
                return tree_map_only(torch.Tensor, lambda it: cls.of(first._reads, it), views)
        is_copied = function is torch.ops.aten.copy_.default
        given = [it for it in tree_leaves((args, kwargs)) if isinstance(it, cls)]
        written = [it for it in written_by(function, args, kwargs) if isinstance(it, cls)]

        def values(it: _Sliced) -> torch.Tensor:
            found = it._reads._values(it._view, is_copied=is_copied)
            # The loader may keep or change the result, which must not be the reader's memory.
            return found.clone() if function.is_view else found

        args, kwargs = tree_map_only(cls, values, (args, kwargs))
        if given[0]._reads.buffers is None:
            given[-1]._reads.dtypes.update([first.dtype] if is_copied else [])
            for it in written:
                it._reads.is_whole = True
            return _dry(function, args, kwargs)
        if written:
            raise Unforeseen(
                f"the engine's loader has come to change {written[0]._reads.name!r}; update again"
            )
        return function(*args, **kwargs)


class _Guard(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._made: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        tensors = [it for it in tree_leaves((args, kwargs)) if isinstance(it, torch.Tensor)]
        is_dry = not any(isinstance(it, _Sliced) for it in tensors) and (
            any(it.is_meta for it in tensors)
            or any(it.untyped_storage() not in self._made for it in written_by(function, args, kwargs))
        )
        if is_dry:
            return _dry(function, args, kwargs)
        result = function(*args, **kwargs)
        # `torch.tensor` shows what it has made only as the argument of this.
        given = set() if function is torch.ops.aten.lift_fresh.default else _storages(tensors)
        self._made.update(_storages(tree_leaves(result)) - given)
        return result


def _storages(values: Iterable[Any]) -> set[torch.UntypedStorage]:
    tensors = (it for it in values if isinstance(it, torch.Tensor) and not isinstance(it, _Sliced))
    return {it.untyped_storage() for it in tensors if it.layout is torch.strided}


def _dry(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
    """The result's shape, with nothing computed or written."""
    if written := written_by(function, args, kwargs):
        return written[0] if function._schema.returns else None
    args, kwargs = tree_map_only(torch.Tensor, lambda it: it.to("meta"), (args, kwargs))
    args, kwargs = tree_map_only(torch.device, lambda _: torch.device("meta"), (args, kwargs))
    return function(*args, **kwargs)


def _viewed(function: Callable[..., Any], view: torch.Tensor, args: Any, kwargs: Any) -> Any:
    """The result, if it is made of the same elements. Operations such as `reshape` and `to` may copy."""
    try:
        result = function(view, *args, **kwargs)
    except NotImplementedError:
        return None
    elements = {(it.untyped_storage()._cdata, it.itemsize) for it in (view, *tree_leaves(result))}
    return result if len(elements) == 1 else None


def written_by(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[torch.Tensor]:
    given = [
        args[at] if at < len(args) else kwargs.get(it.name)
        for at, it in enumerate(function._schema.arguments)
        if it.alias_info is not None and it.alias_info.is_write
    ]
    return [it for it in tree_leaves(given) if isinstance(it, torch.Tensor)]


def _index(distance: int, shape: tuple[int, ...]) -> list[int]:
    """The index of the element that is so far from a contiguous tensor's first."""
    return [distance // math.prod(shape[axis + 1 :]) % length for axis, length in enumerate(shape)]


def _bounds(view: torch.Tensor, shape: tuple[int, ...]) -> Bounds:
    """A box that has all elements of a view of a contiguous tensor, and in which they are strided too."""
    first = last = _index(end := int(view.storage_offset()), shape)
    for size, stride in zip(view.shape, view.stride(), strict=True):
        last = [it + (size - 1) * step for it, step in zip(last, _index(stride, shape), strict=True)]
        end += (size - 1) * stride
    if last == _index(end, shape):
        return tuple((start, stop + 1) for start, stop in zip(first, last, strict=True))
    # It runs over the end of an axis, as a flattened view does.
    return (first[0], _index(end, shape)[0] + 1), *((0, length) for length in shape[1:])


def _contains(outer: Bounds, inner: Bounds) -> bool:
    return all(a <= c and d <= b for (a, b), (c, d) in zip(outer, inner, strict=True))
