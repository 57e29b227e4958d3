"""Finding out where code that rearranges tensors puts each element, without touching any.

The code is run on stand-ins that have no values. Each remembers where its elements came from, so a result can
be described as boxes of whatever part of the inputs a rank holds.

A *point* is an input's number and an index into that input, packed into one integer. Moving along an axis of
a stand-in adds the same amount to the point wherever the move starts. So a stand-in needs only its first
element's point, and for each axis the amounts that lead from index 0 to the others.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

import torch

from .boxes import Box

#: The lowest field of a point is the input's number, and the next ones are the index.
FIELD_BITS = 40
FIELD_MASK = (1 << FIELD_BITS) - 1
#: A model has few distinct axes, however many tensors it has.
CACHED_AXES = 4096

#: What each index of an axis adds to the point. It is a range wherever it can be, which costs nothing.
Axis: TypeAlias = range | tuple[int, ...]

aten = torch.ops.aten


class Computes(Exception):
    """The code does more than move elements."""


class Origins(NamedTuple):
    """Where the elements of a stand-in came from."""

    first: int
    axes: tuple[Axis, ...]

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(map(len, self.axes))

    def pick(self, dim: int, chosen: slice) -> Origins:
        axis = self.axes[dim][chosen]
        return self.with_axis(dim, axis)

    def with_axis(self, dim: int, axis: Sequence[int]) -> Origins:
        axes = list(self.axes)
        axes[dim] = _from_zero(axis)
        return Origins(self.first + (axis[0] if axis else 0), tuple(axes))


class StandIn(torch.Tensor):
    """A tensor that has origins in place of values."""

    origins: Origins
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @staticmethod
    def __new__(cls: Any, origins: Origins, dtype: torch.dtype) -> Any:
        tensor: Any = torch.Tensor._make_wrapper_subclass(
            cls, origins.shape, dtype=dtype, device=torch.device("cpu")
        )
        tensor.origins = origins
        return tensor

    def __repr__(self, **_: object) -> str:  # type: ignore[override]
        return f"StandIn{tuple(self.shape)}"

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        move = _MOVES.get(function.overloadpacket)
        given = args[0] if args and isinstance(args[0], list | tuple) else args[:1]
        if move is None or function is aten.view.dtype or not all(isinstance(it, StandIn) for it in given):
            raise Computes(f"it applies {function}")
        inputs = [it.origins for it in given] if given is args[0] else given[0].origins
        moved, dtype = move(inputs, *args[1:], **(kwargs or {})), given[0].dtype
        return StandIn(moved, dtype) if isinstance(moved, Origins) else [StandIn(it, dtype) for it in moved]


def stand_in(number: int, shape: Sequence[int], dtype: torch.dtype) -> StandIn:
    """The stand-in for the input with this number."""
    units = (1 << FIELD_BITS * (dim + 1) for dim in range(len(shape)))
    axes = tuple(range(0, length * unit, unit) for length, unit in zip(shape, units, strict=True))
    made: StandIn = StandIn(Origins(number, axes), dtype)
    return made


def inputs_of(origins: Origins) -> set[int]:
    """The numbers of the inputs that have elements in a result."""
    moving = [axis for axis in origins.axes if _fields_moved(axis) & FIELD_MASK]
    return {(origins.first + sum(moves)) & FIELD_MASK for moves in itertools.product(*moving)}


def boxes_from(origins: Origins, number: int, held: Box) -> Iterator[Box]:
    """The boxes of a result whose elements are in the box `held` of an input, with their local places."""
    low = _point(number, held.offset)
    last = _point(number, [start + length - 1 for start, length in zip(held.offset, held.size, strict=True)])
    for runs in _runs_within(origins, low, last):
        point = origins.first + sum(axis[run.start] for axis, run in zip(origins.axes, runs, strict=True))
        index = _fields(point - low, len(held.size) + 1)[1:]
        yield Box(
            tuple(run.start for run in runs),
            tuple(start + at for start, at in zip(held.local_offset, index, strict=True)),
            tuple(run.length for run in runs),
            tuple(_fields(run.step, len(held.size) + 1)[1:] for run in runs),
        )


class _Run(NamedTuple):
    """Neighbouring indices of an axis, whose points are evenly spaced and rise in every field."""

    start: int
    length: int
    step: int


def _runs_within(origins: Origins, low: int, last: int) -> Iterator[tuple[_Run, ...]]:
    """One run for each axis, in every combination whose points all lie from `low` to `last`."""
    if 0 in origins.shape:
        return
    masks, taken = list(map(_fields_moved, origins.axes)), 0
    for dim, mask in enumerate(masks):
        if mask & taken:
            # Two axes move along one of the input's, so they can't be looked at apart. Fix the shorter.
            other = next(it for it in range(dim) if masks[it] & mask)
            fixed = min(other, dim, key=lambda it: origins.shape[it])
            for at in range(origins.shape[fixed]):
                for runs in _runs_within(origins.pick(fixed, slice(at, at + 1)), low, last):
                    yield (*runs[:fixed], _Run(at, 1, 0), *runs[fixed + 1 :])
            return
        taken |= mask
    if _lies_within(origins.first & ~taken, low & ~taken, last & ~taken):
        pairs = zip(origins.axes, masks, strict=True)
        yield from itertools.product(
            *(_runs(axis, origins.first & it, low & it, last & it) for axis, it in pairs)
        )


@functools.lru_cache(CACHED_AXES)
def _runs(axis: Axis, first: int, low: int, last: int) -> list[_Run]:
    runs: list[_Run] = []
    for index, move in enumerate(axis):
        if not _lies_within(first + move, low, last):
            continue
        if runs and runs[-1].start + runs[-1].length == index:
            run, step = runs[-1], move - axis[index - 1]
            if _lies_within(first + axis[index - 1], 0, first + move) and (
                run.length == 1 or step == run.step
            ):
                runs[-1] = _Run(run.start, run.length + 1, step)
                continue
        runs.append(_Run(index, 1, 0))
    return runs


def _lies_within(point: int, low: int, last: int) -> bool:
    while point or low:
        if not low & FIELD_MASK <= point & FIELD_MASK <= last & FIELD_MASK:
            return False
        point, low, last = point >> FIELD_BITS, low >> FIELD_BITS, last >> FIELD_BITS
    return True


@functools.lru_cache(CACHED_AXES)
def _fields_moved(axis: Axis) -> int:
    """A mask of the fields that change along an axis."""
    moves = axis[:2] if isinstance(axis, range) else axis
    count = max((abs(move).bit_length() for move in moves), default=0) // FIELD_BITS + 2
    # Starting from the middle of each field, a move backwards borrows nothing from the next.
    middle = sum(1 << FIELD_BITS * (field + 1) - 1 for field in range(count))
    changed = functools.reduce(int.__or__, ((middle + move) ^ middle for move in moves), 0)
    return sum(FIELD_MASK << FIELD_BITS * at for at, field in enumerate(_fields(changed, count)) if field)


def _point(number: int, index: Sequence[int]) -> int:
    return sum(field << FIELD_BITS * at for at, field in enumerate((number, *index)))


def _fields(point: int, count: int) -> tuple[int, ...]:
    return tuple(point >> FIELD_BITS * at & FIELD_MASK for at in range(count))


def _from_zero(axis: Sequence[int]) -> Axis:
    if len(axis) < 2:
        return range(len(axis))
    step = axis[1] - axis[0]
    even = range(0, len(axis) * step, step) if step else ()
    if isinstance(axis, range):
        return even
    moves = tuple(move - axis[0] for move in axis)
    return even if moves == tuple(even) else moves


def _slice(
    it: Origins, dim: int = 0, start: int | None = None, end: int | None = None, step: int = 1
) -> Origins:
    return it.pick(dim, slice(start, end, step))


def _select(it: Origins, dim: int, index: int) -> Origins:
    axes = list(it.axes)
    return Origins(it.first + axes.pop(dim)[index], tuple(axes))


def _split(it: Origins, sizes: int | Sequence[int], dim: int = 0) -> list[Origins]:
    if isinstance(sizes, int):
        sizes = [sizes] * math.ceil(it.shape[dim] / sizes)
    starts = itertools.accumulate(sizes, initial=0)
    return [it.pick(dim, slice(start, start + size)) for start, size in zip(starts, sizes, strict=False)]


def _permute(it: Origins, dims: Sequence[int]) -> Origins:
    return Origins(it.first, tuple(it.axes[dim] for dim in dims))


def _transpose(it: Origins, one: int, other: int) -> Origins:
    dims = list(range(len(it.axes)))
    dims[one], dims[other] = dims[other], dims[one]
    return _permute(it, dims)


def _squeeze(it: Origins, dims: int | Sequence[int] | None = None) -> Origins:
    every = range(len(it.axes))
    chosen = every if dims is None else [every[dim] for dim in ([dims] if isinstance(dims, int) else dims)]
    kept = (dim for dim in every if not (dim in chosen and it.shape[dim] == 1))
    return _permute(it, list(kept))


def _unsqueeze(it: Origins, dim: int) -> Origins:
    dim %= len(it.axes) + 1
    return Origins(it.first, (*it.axes[:dim], range(1), *it.axes[dim:]))


def _cat(pieces: Sequence[Origins], dim: int = 0) -> Origins:
    if len({it.pick(dim, slice(0)).axes for it in pieces}) > 1:
        raise Computes("it joins tensors whose other axes were rearranged in different ways")
    moves = [it.first - pieces[0].first + move for it in pieces for move in it.axes[dim]]
    return pieces[0].with_axis(dim, moves)


def _view(it: Origins, shape: Sequence[int]) -> Origins:
    """Join neighbouring axes until they are as long as some of the new ones, and cut them into those."""
    lengths = torch.empty(it.shape, device="meta").view(list(shape)).shape
    if 0 in lengths:
        return Origins(it.first, tuple(map(range, lengths)))
    old, axes = list(it.axes), []
    rest: Sequence[int] = range(1)
    for length in reversed(lengths):
        while len(rest) % length:
            outer = old.pop()
            rest = outer if len(rest) == 1 else _from_zero([a + b for a in outer for b in rest])
        inner, outer = _from_zero(rest[:length]), _from_zero(rest[::length])
        if not isinstance(rest, range) and tuple(a + b for a in outer for b in inner) != rest:
            raise Computes("it reshapes across pieces that were rearranged in different ways")
        rest = outer
        axes.append(inner)
    return Origins(it.first, tuple(reversed(axes)))


def _same(it: Origins, **_: object) -> Origins:
    return it


_MOVES: dict[Any, Callable[..., Origins | list[Origins]]] = {
    aten.alias: _same,
    aten.clone: _same,
    aten.detach: _same,
    aten.slice: _slice,
    aten.select: _select,
    aten.index_select: lambda it, dim, index: it.with_axis(dim, [it.axes[dim][at] for at in index.tolist()]),
    aten.split: _split,
    aten.split_with_sizes: _split,
    aten.unbind: lambda it, dim=0: [_select(it, dim, index) for index in range(it.shape[dim])],
    aten.permute: _permute,
    aten.transpose: _transpose,
    aten.t: lambda it: _transpose(it, 0, -1),
    aten.squeeze: _squeeze,
    aten.unsqueeze: _unsqueeze,
    aten.cat: _cat,
    aten.stack: lambda pieces, dim=0: _cat([_unsqueeze(it, dim) for it in pieces], dim),
    aten.view: _view,
    aten._unsafe_view: _view,
}
