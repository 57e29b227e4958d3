"""Copies between strided ranges of bytes, and what one such copy makes of another.

Every move of a load is one of these, so following a load costs the same for any size of tensor.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, TypeAlias

from reshard._torch.tensors.origins import CACHED_AXES, Uneven

#: A count, and the strides of what is read and of what is written.
Dim: TypeAlias = tuple[int, int, int]
#: The most axes that a reader's array may have.
MAX_AXES = 8


class Copy(NamedTuple):
    """From `start` in one memory to `to` in another. Make it with `copy_of`."""

    start: int
    to: int
    dims: tuple[Dim, ...]

    @property
    def nbytes(self) -> int:
        return math.prod(it[0] for it in self.dims)

    @property
    def end(self) -> int:
        """The place after the last byte that it writes."""
        return self.to + 1 + sum((count - 1) * stride for count, _, stride in self.dims)

    @property
    def keeps_strides(self) -> bool:
        return all(read == written for _, read, written in self.dims)

    def inverse(self) -> Copy:
        """It leaves out the dimensions along which this copy repeats what it reads."""
        return copy_of(self.to, self.start, ((count, to, of) for count, of, to in self.dims if of))


class Box(NamedTuple):
    """A box of a tensor, and where it is in some memory. All is counted in elements."""

    offset: tuple[int, ...]
    size: tuple[int, ...]
    place: int
    #: Those of an array that has one or more axes for each of the box's.
    shape: tuple[int, ...]
    strides: tuple[int, ...]


class _Digits(NamedTuple):
    """Bytes whose places, written in a mixed radix, have a range in each digit. They came from `other`."""

    ranges: tuple[range, ...]
    other: int
    steps: tuple[int, ...]

    def other_at(self, ranges: Sequence[range]) -> int:
        moves = zip(ranges, self.ranges, self.steps, strict=True)
        return self.other + sum((it.start - own.start) * step for it, own, step in moves)


def copy_of(start: int, to: int, dims: Iterable[Dim]) -> Copy:
    """The copy with as few dimensions as can be, in the order of what they write."""
    merged: list[Dim] = []
    for count, read, written in sorted((it for it in dims if it[0] > 1), key=lambda it: it[2]):
        if merged and (read, written) == ((last := merged[-1])[0] * last[1], last[0] * last[2]):
            merged[-1] = last[0] * count, last[1], last[2]
        else:
            merged.append((count, read, written))
    return Copy(start, to, tuple(merged))


def between(
    size: int, shape: Sequence[int], read: tuple[int, Sequence[int]], to: tuple[int, Sequence[int]]
) -> Copy:
    """The copy between two views of one shape, each an offset and strides in elements of this size."""
    return Copy(read[0] * size, to[0] * size, _dims(size, tuple(shape), tuple(read[1]), tuple(to[1])))


@functools.lru_cache(CACHED_AXES)
def _dims(size: int, shape: tuple[int, ...], read: tuple[int, ...], to: tuple[int, ...]) -> tuple[Dim, ...]:
    dims = ((count, a * size, b * size) for count, a, b in zip(shape, read, to, strict=True) if b)
    return copy_of(0, 0, ((size, 1, 1), *dims)).dims


def strides_of(shape: Sequence[int]) -> tuple[int, ...]:
    """Those of a contiguous tensor."""
    return tuple(math.prod(shape[axis + 1 :]) for axis in range(len(shape)))


def composed(first: Copy, second: Copy) -> list[Copy]:
    """Where the bytes that `first` has written end up by `second`. It may raise `Uneven`."""
    back = second.inverse()
    if back.end <= first.to or first.end <= back.to:
        return []
    if _is_run_around(first, back):
        return [second._replace(start=second.start - first.to + first.start)]
    if _is_run_around(second, first._replace(to=first.to - second.start + second.to)):
        return [first._replace(to=first.to - second.start + second.to)]
    units, repeats, found = _units(first, back), [it for it in second.dims if not it[1]], []
    for a, b in itertools.product(_digits(first, units), _digits(back, units)):
        if all(both := _shared(a, b)):
            dims = zip(map(len, both), a.steps, b.steps, strict=True)
            found.append(copy_of(a.other_at(both), b.other_at(both), (*dims, *repeats)))
    return found


def without(copy: Copy, other: Copy) -> list[Copy]:
    """What is left of a copy once `other` has written over it. It may raise `Uneven`."""
    if other.end <= copy.to or copy.end <= other.to:
        return [copy]
    if _is_run_around(other, copy):
        return []
    units = _units(copy, other)
    left = whole = list(_digits(copy, units))
    for cut in _digits(other, units):
        left = [part for it in left for part in _outside(it, cut)]
    if left == whole:
        return [copy]
    return [
        copy_of(
            it.other,
            sum(own.start * unit for own, unit in zip(it.ranges, units, strict=True)),
            zip(map(len, it.ranges), it.steps, units, strict=True),
        )
        for it in left
    ]


def boxes_of(copy: Copy, shape: Sequence[int], size: int, most: int) -> list[Box]:
    """A copy out of a contiguous tensor as boxes of that. It raises `Uneven` if they are over `most`."""
    back, axes = copy.inverse(), [stride * size for stride in strides_of(shape)]
    units, found = _units(back, also=(size, *axes)), list[Box]()
    # For each of the tensor's axes, its digits from the lowest.
    own = [
        [at for at, it in enumerate(units) if unit <= it < unit * length]
        for unit, length in zip(axes, shape, strict=True)
    ]
    for it in _digits(back, units):
        is_whole = size == 1 or (units[1:2], it.ranges[0], it.steps[0]) == ([size], range(size), 1)
        if not is_whole or any(step % size for step in (it.other, *it.steps[size > 1 :])):
            raise Uneven("it parts an element's bytes")
        inner = [_adjoining(digits, it.ranges, units) for digits in own]
        outer = [at for digits, joined in zip(own, inner, strict=True) for at in digits[len(joined) :]]
        folded = [
            [(len(it.ranges[at]), it.steps[at] // size) for at in joined[::-1] if len(it.ranges[at]) > 1]
            or [(1, 1)]
            for joined in inner
        ]
        lengths, strides = (tuple(dim[at] for axis in folded for dim in axis) for at in (0, 1))
        if len(lengths) > MAX_AXES or len(found) + math.prod(len(it.ranges[at]) for at in outer) > most:
            raise Uneven("its layout needs a table of offsets")
        counts = tuple(math.prod(count for count, _ in axis) for axis in folded)
        for chosen in itertools.product(*(it.ranges[at] for at in outer)):
            ranges = list(it.ranges)
            for at, digit in zip(outer, chosen, strict=True):
                ranges[at] = range(digit, digit + 1)
            first = sum(digits.start * unit for digits, unit in zip(ranges, units, strict=True))
            offset = tuple(first // unit % length for unit, length in zip(axes, shape, strict=True))
            found.append(Box(offset, counts, it.other_at(ranges) // size, lengths, strides))
    return found


def digits_of(table: Sequence[int]) -> list[tuple[int, int]]:
    """The counts and steps, from the lowest digit, that give a table's offsets from its first."""
    table, found = [it - table[0] for it in table], []
    while len(table) > 1:
        count = next((at for at, it in enumerate(table) if it != at * table[1]), len(table))
        if table != [outer + inner for outer in table[::count] for inner in table[:count]]:
            raise Uneven("it needs a table of offsets")
        found.append((count, table[1]))
        table = table[::count]
    return found


def _adjoining(digits: list[int], ranges: Sequence[range], units: list[int]) -> list[int]:
    """Those of an axis's lowest digits whose ranges together are one range of it."""
    for count, (at, higher) in enumerate(itertools.pairwise(digits), 1):
        if len(ranges[at]) * units[at] < units[higher]:
            return digits[:count]
    return digits


def _is_run_around(run: Copy, copy: Copy) -> bool:
    """Whether `run` is one range of bytes, which has all that `copy` writes."""
    is_run = len(run.dims) == 1 and run.dims[0][1:] == (1, 1)
    return is_run and run.to <= copy.to and copy.end <= run.end


def _units(*copies: Copy, also: Iterable[int] = ()) -> list[int]:
    units = sorted({1, *also, *(it[2] for copy in copies for it in copy.dims)})
    if any(larger % smaller for smaller, larger in itertools.pairwise(units)):
        raise Uneven("it views one memory with strides that don't divide each other")
    return units


def _digits(copy: Copy, units: list[int]) -> Iterator[_Digits]:
    """What a copy writes, cut wherever a digit would carry."""
    radices = [larger // smaller for smaller, larger in itertools.pairwise(units)]
    starts = [copy.to // unit % radix for unit, radix in zip(units, radices, strict=False)]
    starts.append(copy.to // units[-1])
    counts, steps = [1] * len(units), [0] * len(units)
    for at, (count, step, unit) in enumerate(copy.dims):
        digit = units.index(unit)
        if count > 1 and digit < len(radices) and starts[digit] + count > (radix := radices[digit]):
            rest = (*copy.dims[:at], *copy.dims[at + 1 :])
            rounds, run = (1, radix - starts[digit]) if starts[digit] else (count // radix, radix)
            first = (run, step, unit), (rounds, step * radix, unit * radix)
            yield from _digits(copy._replace(dims=(*first, *rest)), units)
            if (done := rounds * run) < count:
                left = (count - done, step, unit), *rest
                yield from _digits(Copy(copy.start + done * step, copy.to + done * unit, left), units)
            return
        if count > 1:
            if counts[digit] > 1:
                raise Uneven("it has a view that overlaps itself")
            counts[digit], steps[digit] = count, step
    ranges = tuple(range(start, start + count) for start, count in zip(starts, counts, strict=True))
    yield _Digits(ranges, copy.start, tuple(steps))


def _shared(a: _Digits, b: _Digits) -> list[range]:
    return [
        range(max(x.start, y.start), min(x.stop, y.stop)) for x, y in zip(a.ranges, b.ranges, strict=True)
    ]


def _outside(it: _Digits, cut: _Digits) -> Iterator[_Digits]:
    if not all(both := _shared(it, cut)):
        yield it
        return
    ranges = list(it.ranges)
    for at in reversed(range(len(ranges))):
        for part in range(ranges[at].start, both[at].start), range(both[at].stop, ranges[at].stop):
            if part:
                kept = (*ranges[:at], part, *ranges[at + 1 :])
                yield _Digits(kept, it.other_at(kept), it.steps)
        ranges[at] = both[at]
