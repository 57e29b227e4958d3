"""Which of torch's operations only move elements, and the copies that each amounts to."""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias

import torch
from torch.utils._pytree import tree_map_only

from reshard._torch.tensors.origins import CACHED_AXES, Computes, Uneven
from reshard._torch.tensors.tracing import cuts_of, stand_in

from .strided import Copy, Dim, between, copy_of, digits_of, strides_of

#: They may give a copy of their first argument, and their result has its elements in order.
COPIES = {"clone", "_to_copy", "to", "contiguous", "reshape", "flatten"}
#: An operation that amounts to more copies than this is replayed as it is.
MAX_COPIES = 1024
#: So is a reversal of a longer axis.
MAX_FLIPPED = 8

#: The copies to an operation's only result, each with the argument that it reads.
Moves: TypeAlias = list[tuple[torch.Tensor, Copy]]


def moves_of(
    function: Any, name: str, args: Sequence[Any], kwargs: Mapping[str, Any], to: torch.Tensor
) -> Moves | None:
    """For an operation that has just filled `to`. It is None if that has computed."""
    rule = _RULES.get(name)
    try:
        moves = None if rule is None else rule(function, args, kwargs, to)
    except Computes:
        return None
    return (
        moves if moves and len(moves) <= MAX_COPIES and all(it.dtype == to.dtype for it, _ in moves) else None
    )


def _onto(read: torch.Tensor, to: torch.Tensor) -> Moves:
    read = read if read.shape == to.shape else read.expand(to.shape)
    ends = (int(read.storage_offset()), read.stride()), (int(to.storage_offset()), to.stride())
    return [(read, between(to.itemsize, to.shape, *ends))]


def _copied(_function: Any, args: Sequence[Any], _kwargs: Any, to: torch.Tensor) -> Moves:
    return _onto(args[0], to.view(args[0].shape))


def _padded(_function: Any, args: Sequence[Any], _kwargs: Any, to: torch.Tensor) -> Moves:
    read, pads = args[:2]
    if min(pads, default=0) < 0:
        raise Computes("it crops")
    for axis, before in enumerate(pads[::2], 1):
        to = to.narrow(-axis, before, read.shape[-axis])
    return _onto(read, to)


def _traced(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any], to: torch.Tensor) -> Moves:
    """Make the move on stand-ins, as for a trainer's export."""
    if "out" in kwargs:
        raise Computes("it writes to older memory")
    given: list[torch.Tensor] = []

    def standing_in(it: torch.Tensor) -> torch.Tensor:
        given.append(it)
        return stand_in(len(given) - 1, it.shape, it.dtype)

    inputs = tree_map_only(torch.Tensor, standing_in, args[0])
    if len({it.ndim for it in given}) > 1:
        raise Computes("it joins an empty tensor of another rank")
    origins, moves = function(inputs, *args[1:], **kwargs).origins, []
    for number, cut in cuts_of(origins, {at: tuple(it.shape) for at, it in enumerate(given)}):
        read = given[number]
        for box in cut.boxes:
            assert box.local_steps is not None
            start = int(read.storage_offset()) + _distance(box.local_offset, read)
            strides = [_distance(it, read) for it in box.local_steps]
            place = int(to.storage_offset()) + _distance(box.offset, to)
            moves.append((read, between(to.itemsize, box.size, (start, strides), (place, to.stride()))))
    return moves


def _picked(function: Any, args: Sequence[Any], kwargs: Mapping[str, Any], to: torch.Tensor) -> Moves:
    """Kernels shuffle an axis by reordering the digits of its indices, which is one copy with more axes."""
    read, axis, index = args if len(args) == 3 else (args[0], len(args[1]) - 1, args[1][-1])
    if (
        index.ndim != 1
        or index.dtype not in (torch.int32, torch.int64)
        or to.ndim != read.ndim
        or not read.ndim
    ):
        return _traced(function, args, kwargs, to)
    if len(args) == 2 and any(it is not None for it in args[1][:-1]):
        return _traced(function, args, kwargs, to)
    table = tuple(it % read.shape[axis] for it in index.tolist())
    if (runs := _rising(table)) is None:
        return _traced(function, args, kwargs, to)
    size, axis, (starts, digits) = to.itemsize, axis % to.ndim, runs
    axes = [
        (count, size * a, size * b) for count, a, b in zip(to.shape, read.stride(), to.stride(), strict=True)
    ]
    _, along, onto = axes.pop(axis)
    dims = [(size, 1, 1), *axes, *((count, step * along, unit * onto) for count, step, unit in digits)]
    first, place = size * int(read.storage_offset()), size * int(to.storage_offset())
    return [(read, copy_of(first + table[at] * along, place + at * onto, dims)) for at in starts]


def _flipped(_function: Any, args: Sequence[Any], _kwargs: Any, to: torch.Tensor) -> Moves:
    """Kernels swap the halves of a fused matrix so. No stride may be negative, so each part is a copy."""
    read, axes = args
    if len(axes) != 1 or not read.ndim or read.shape[axes[0]] > MAX_FLIPPED:
        raise Computes("it reverses too many parts")
    parts = zip(read.unbind(axes[0]), reversed(to.unbind(axes[0])), strict=True)
    return [(read, copy) for it in parts for _, copy in _onto(*it)]


@functools.lru_cache(CACHED_AXES)
def _rising(table: tuple[int, ...]) -> tuple[list[int], list[Dim]] | None:
    """A table's rising digits, and where they start. No stride may be negative, so the others are counted."""
    try:
        found = digits_of(table)
    except Uneven:
        return None
    digits = [(*it, math.prod(count for count, _ in found[:at])) for at, it in enumerate(found)]
    falling = [range(0, count * unit, unit) for count, step, unit in digits if step < 0]
    return list(map(sum, itertools.product(*falling))), [it for it in digits if it[1] >= 0]


def _distance(index: Sequence[int], tensor: torch.Tensor) -> int:
    return sum(at * stride for at, stride in zip(index, tensor.stride(), strict=True))


def _repacked(function: Any, args: Sequence[Any], _kwargs: Any, to: torch.Tensor) -> Moves:
    """For a compiled kernel that is known to permute its first argument into its second."""
    read, _, *rest = args
    if not (read.is_contiguous() and to.is_contiguous() and read.shape == to.shape and to.itemsize == 2):
        raise Computes("it can't be probed")
    dims = _probed(function, tuple(to.shape), to.dtype, to.device, *rest)
    return [(read, copy_of(2 * int(read.storage_offset()), 2 * int(to.storage_offset()), dims))]


@functools.cache
def _probed(
    function: Any, shape: tuple[int, ...], dtype: torch.dtype, device: torch.device, *rest: Any
) -> list[Dim]:
    """Label the elements along each axis from the first, and see where they go. The check tries the rest."""
    strides, ends = strides_of(shape), list(itertools.accumulate((it - 1 for it in shape), initial=1))
    if ends[-1] >= 1 << 15:
        raise Computes("it has too many labels")
    read, to = (torch.zeros(shape, dtype=torch.int16, device=device) for _ in range(2))
    for stride, (first, end) in zip(strides, itertools.pairwise(ends), strict=True):
        read.view(-1)[stride::stride][: end - first] = torch.arange(first, end)
    function(read.view(dtype), to.view(dtype), *rest)
    found = to.view(-1).nonzero().view(-1)
    places = dict(zip(to.view(-1)[found].tolist(), found.tolist(), strict=True))
    if len(found) != len(places) or places.keys() != set(range(1, ends[-1])):
        raise Computes("it is no permutation")
    dims = [(2, 1, 1)]
    for stride, (first, end) in zip(strides, itertools.pairwise(ends), strict=True):
        for count, step in digits_of([0, *(places[it] for it in range(first, end))]):
            dims.append((count, 2 * stride, 2 * step))
            stride *= count
    return dims


_RULES: dict[str, Callable[[Any, Sequence[Any], Mapping[str, Any], torch.Tensor], Moves]] = {
    "copy_": lambda _function, args, _kwargs, to: _onto(args[1], to),
    "constant_pad_nd": _padded,
    "flip": _flipped,
    "prepack_moe_weight": _repacked,
    **dict.fromkeys(COPIES, _copied),
    **dict.fromkeys(("cat", "stack"), _traced),
    **dict.fromkeys(("index", "index_select"), _picked),
}
