"""Where the elements of a rearranged tensor came from, and what each move makes of that.

A *point* is an input's number and an index into that input, packed into one integer. Moving along an axis of
a result adds the same amount to the point wherever the move starts. So a result needs only its first
element's point, and for each axis the amounts that lead from index 0 to the others.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

from .boxes import Box

#: The lowest field of a point is the input's number, and the next ones are the index.
FIELD_BITS = 40
FIELD_MASK = (1 << FIELD_BITS) - 1
#: A model has few distinct axes, however many tensors it has.
CACHED_AXES = 4096


class Table(tuple[int, ...]):
    """An axis whose steps are uneven. It may be long, and is the key of many look-ups."""

    @functools.cached_property
    def _hash(self) -> int:
        return super().__hash__()

    def __hash__(self) -> int:
        return self._hash


#: What each index of an axis adds to the point. It is a range wherever it can be, which costs nothing.
Axis: TypeAlias = range | tuple[int, ...]


class Computes(Exception):
    """The code does more than move elements."""


class Uneven(Computes):
    """It moves them so that the steps along one axis depend on the index of another."""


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


def origins_of_input(number: int, shape: Sequence[int]) -> Origins:
    units = (1 << FIELD_BITS * (dim + 1) for dim in range(len(shape)))
    return Origins(
        number, tuple(range(0, size * unit, unit) for size, unit in zip(shape, units, strict=True))
    )


def inputs_of(origins: Origins) -> set[int]:
    """The numbers of the inputs that have elements in a result."""
    return {(origins.first + move) & FIELD_MASK for move in _changes_of_input(origins.axes)}


@functools.lru_cache(CACHED_AXES)
def _changes_of_input(axes: tuple[Axis, ...]) -> set[int]:
    moving = [{move & FIELD_MASK for move in axis} for axis in axes if _fields_moved(axis) & FIELD_MASK]
    return set(map(sum, itertools.product(*moving)))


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
    moves = Table(move - axis[0] for move in axis)
    return even if moves == tuple(even) else moves


def sliced(
    it: Origins, dim: int = 0, start: int | None = None, end: int | None = None, step: int = 1
) -> Origins:
    return it.pick(dim, slice(start, end, step))


def selected(it: Origins, dim: int, index: int) -> Origins:
    axes = list(it.axes)
    return Origins(it.first + axes.pop(dim)[index], tuple(axes))


def split(it: Origins, sizes: int | Sequence[int], dim: int = 0) -> list[Origins]:
    if isinstance(sizes, int):
        sizes = [sizes] * math.ceil(it.shape[dim] / sizes)
    starts = itertools.accumulate(sizes, initial=0)
    return [it.pick(dim, slice(start, start + size)) for start, size in zip(starts, sizes, strict=False)]


def permuted(it: Origins, dims: Sequence[int]) -> Origins:
    return Origins(it.first, tuple(it.axes[dim] for dim in dims))


def transposed(it: Origins, one: int, other: int) -> Origins:
    dims = list(range(len(it.axes)))
    dims[one], dims[other] = dims[other], dims[one]
    return permuted(it, dims)


def picked(it: Origins, dim: int, indices: Sequence[int]) -> Origins:
    return it.with_axis(dim, [it.axes[dim][at] for at in indices])


def joined(pieces: Sequence[Origins], dim: int = 0) -> Origins:
    if len({it.pick(dim, slice(0)).axes for it in pieces}) > 1:
        raise Uneven("it joins tensors whose other axes were rearranged in different ways")
    moves = [it.first - pieces[0].first + move for it in pieces for move in it.axes[dim]]
    return pieces[0].with_axis(dim, moves)


def reshaped(it: Origins, lengths: Sequence[int]) -> Origins:
    """Join neighbouring axes until they are as long as some of the new ones, and cut them into those."""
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
            raise Uneven("it reshapes across pieces that were rearranged in different ways")
        rest = outer
        axes.append(inner)
    return Origins(it.first, tuple(reversed(axes)))
