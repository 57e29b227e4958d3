"""Which of torch's operations only move elements, and the copies that each amounts to."""

from __future__ import annotations

import functools
import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeAlias

import torch
from torch.utils._pytree import tree_map_only

from reshard._torch.tensors.origins import Computes, Uneven
from reshard._torch.tensors.tracing import cuts_of, stand_in

from .strided import Copy, Dim, between, copy_of, strides_of

#: They may give a copy of their first argument, and their result has its elements in order.
COPIES = {"clone", "_to_copy", "to", "contiguous", "reshape", "flatten"}
#: An operation that amounts to more copies than this is replayed as it is.
MAX_COPIES = 1024

#: The copies to an operation's only result, each with the argument that it reads.
Moves: TypeAlias = list[tuple[torch.Tensor, Copy]]


def moves_of(
    function: Any, name: str, args: Sequence[Any], kwargs: Mapping[str, Any], to: torch.Tensor
) -> Moves | None:
    """For an operation that has just filled `to`. It is None if that has computed."""
    rule = _RULES.get(name)
    try:
        moves = None if rule is None or "out" in kwargs else rule(function, args, kwargs, to)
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
        table = [0, *(places[it] for it in range(first, end))]
        while len(table) > 1:
            count = next((at for at, it in enumerate(table) if it != at * table[1]), len(table))
            if table != [outer + inner for outer in table[::count] for inner in table[:count]]:
                raise Uneven("it needs a table of offsets")
            dims.append((count, 2 * stride, 2 * table[1]))
            table, stride = table[::count], stride * count
    return dims


_RULES: dict[str, Callable[[Any, Sequence[Any], Mapping[str, Any], torch.Tensor], Moves]] = {
    "copy_": lambda _function, args, _kwargs, to: _onto(args[1], to),
    "constant_pad_nd": _padded,
    "prepack_moe_weight": _repacked,
    **dict.fromkeys(COPIES, _copied),
    **dict.fromkeys(("cat", "stack", "index", "index_select"), _traced),
}
