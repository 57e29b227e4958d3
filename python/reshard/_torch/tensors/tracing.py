"""Finding out where code that rearranges tensors puts each element, without touching any.

The code is run on stand-ins that have no values. Each remembers where its elements came from, so a result can
be described as boxes of whatever part of the inputs a rank holds. Every move is worked out once, and looked
up for all other inputs of the same shape. See `journal/megatron-bridge.md`.
"""

from __future__ import annotations

import functools
import math
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from torch.utils._python_dispatch import TorchDispatchMode

from . import origins as moves
from .boxes import Cut, whole_cut
from .origins import CACHED_AXES, Axis, Computes, Origins, Uneven, boxes_from

#: An input's number grows by this when a gather brings its like from another rank.
ELSEWHERE = 1 << 30
#: A move that can't be followed axis by axis is done to a table of rows, which may be this long.
MAX_ROWS = 1 << 20

aten = torch.ops.aten


class Communicates(Exception):
    """The code needs values of another rank."""


class _Layout(NamedTuple):
    shape: tuple[int, ...]
    #: Those of its elements in order. They have another shape if they can't be told in this one.
    origins: Origins

    def shifted(self, amount: int) -> _Layout:
        return _Layout(self.shape, Origins(self.origins.first + amount, self.origins.axes))

    def exact(self) -> Origins:
        if self.origins.shape != self.shape:
            raise Uneven("it reshapes across pieces that were rearranged in different ways")
        return self.origins


class StandIn(torch.Tensor):
    """A tensor that has origins in place of values."""

    _layout: _Layout
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @staticmethod
    def __new__(cls: Any, layout: _Layout, dtype: torch.dtype) -> Any:
        tensor: Any = torch.Tensor._make_wrapper_subclass(cls, layout.shape, dtype=dtype, device=_CPU)
        tensor._layout = layout
        return tensor

    def __repr__(self, **_: object) -> str:  # type: ignore[override]
        return f"StandIn{tuple(self.shape)}"

    @property
    def origins(self) -> Origins:
        return self._layout.exact()

    @property
    def data(self) -> Any:
        return self

    @data.setter
    def data(self, _: Any) -> None:
        raise Computes("it assigns to a tensor's data")

    # An export calls these three for every expert of every rank, and the dispatcher is most of their cost.
    def detach(self) -> Any:
        return self

    def squeeze(self, *args: Any, **kwargs: Any) -> Any:
        if kwargs or len(args) != 1 or type(args[0]) is not int:
            return super().squeeze(*args, **kwargs)
        return self._with_axis(False, args[0])

    def unsqueeze(self, dim: int) -> Any:
        return self._with_axis(True, dim)

    def _with_axis(self, is_added: bool, dim: int) -> Any:
        shape, (first, axes) = self._layout
        shape, (_, axes) = _with_axis(shape, axes, is_added, dim)
        return StandIn(_Layout(shape, Origins(first, axes)), self.dtype)

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        if function is aten.view.dtype:
            raise Computes(f"it applies {function}")
        return _follow(function.overloadpacket, args, kwargs or {})


class Alone(TorchDispatchMode):
    """Runs one rank's share of collective code, in this thread. It sends nothing.

    A gather of stand-ins is answered with stand-ins from `ELSEWHERE`. Any other collective raises
    `Communicates`. To use one of the `watched` tensors raises `Computes`, since its values will change.
    """

    def __init__(self, watched: Iterable[torch.Tensor] = ()) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._watched = {it.untyped_storage()._cdata for it in watched}

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        """Nothing here is compiled, and the guard against that costs more than a move."""
        return False

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function is aten.empty_like.default and type(args[0]) is StandIn:
            # Until a gather fills it, it has nothing of this rank's.
            return StandIn(args[0]._layout.shifted(ELSEWHERE), (kwargs or {}).get("dtype") or args[0].dtype)
        if function.namespace in ("c10d", "_c10d_functional"):
            return _gather(function, *args)
        if self._watched and self._has_watched((args, *(kwargs or {}).values())):
            raise Computes("it reads another of the model's tensors")
        return function(*args, **(kwargs or {}))

    def _has_watched(self, given: Any) -> bool:
        if isinstance(given, list | tuple):
            return any(map(self._has_watched, given))
        is_real = type(given) is not StandIn and isinstance(given, torch.Tensor)
        return is_real and given.untyped_storage()._cdata in self._watched


def stand_in(number: int, shape: Sequence[int], dtype: torch.dtype) -> StandIn:
    """The stand-in for the input with this number."""
    made: StandIn = StandIn(_input(tuple(shape)).shifted(number), dtype)
    return made


def cuts_of(origins: Origins, shapes: Mapping[int, tuple[int, ...]]) -> list[tuple[int, Cut]]:
    """Where a result has elements of these whole inputs. Results that are alike get the same `Cut`s."""
    lowest = min(shapes)
    alike = Origins(origins.first - lowest, origins.axes)
    found = _cuts(alike, tuple((number - lowest, shapes[number]) for number in sorted(shapes)))
    return [(lowest + number, cut) for number, cut in found]


@functools.lru_cache(CACHED_AXES)
def _cuts(origins: Origins, shapes: tuple[tuple[int, tuple[int, ...]], ...]) -> list[tuple[int, Cut]]:
    found = ((at, shape, held) for at, shape in shapes for held in whole_cut(shape).boxes)
    cuts = [
        (at, Cut(origins.shape, shape, tuple(boxes_from(origins, at, held)))) for at, shape, held in found
    ]
    return [it for it in cuts if it[1].boxes]


@functools.lru_cache(CACHED_AXES)
def _input(shape: tuple[int, ...]) -> _Layout:
    return _Layout(shape, moves.origins_of_input(0, shape))


def _gather(function: Any, *args: Any) -> Any:
    if function is not torch.ops.c10d.allgather_.default:
        raise Communicates(f"it calls {function}")
    (results,), (given,), group, *_ = args
    if not all(type(it) is StandIn for it in (given, *results)):
        raise Communicates("it gathers values")
    own, others = dist.ProcessGroup.unbox(group).rank(), given._layout.shifted(ELSEWHERE)
    for rank, it in enumerate(results):
        it._layout = given._layout if rank == own else others
    return [results], torch._C._distributed_c10d.FakeWork().boxed()


def _follow(operator: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> Any:
    given = args[0] if args and isinstance(args[0], list | tuple) else args[:1]
    if not (given and all(type(it) is StandIn and it.dtype == given[0].dtype for it in given)):
        raise Computes(f"it applies {operator}")
    layout, dtype = given[0]._layout, given[0].dtype
    if operator in _COPIES and kwargs.get("dtype") in (None, dtype):
        return StandIn(layout, dtype)
    if operator not in _MOVES and operator not in _RESHAPES:
        raise Computes(f"it applies {operator}")
    first = layout.origins.first
    inputs = tuple(it._layout.shifted(-first) for it in given)
    moved = _moved(operator, inputs, _constant(args[1:]), _constant(tuple(kwargs.items())))
    if isinstance(moved, _Layout):
        return StandIn(moved.shifted(first), dtype)
    return [StandIn(it.shifted(first), dtype) for it in moved]


def _constant(argument: Any) -> Any:
    """An argument as a key."""
    if isinstance(argument, list | tuple):
        return tuple(map(_constant, argument))
    if not isinstance(argument, torch.Tensor):
        return argument
    if type(argument) is StandIn or argument.ndim != 1 or argument.dtype not in (torch.int32, torch.int64):
        raise Computes("it picks elements by a mask or a table, or writes them to another tensor")
    return tuple(argument.tolist())


@functools.lru_cache(CACHED_AXES)
def _moved(operator: Any, inputs: tuple[_Layout, ...], args: Any, kwargs: Any) -> _Layout | list[_Layout]:
    if operator in _RESHAPES:
        (it,) = inputs
        return _reshaped(it, operator(torch.empty(it.shape, device="meta"), *args, **dict(kwargs)).shape)
    if "out" in dict(kwargs):
        raise Computes(f"it applies {operator} in place")
    moved: _Layout | list[_Layout] = _MOVES[operator](inputs, *args, **dict(kwargs))
    return moved


@functools.lru_cache(CACHED_AXES)
def _with_axis(shape: tuple[int, ...], axes: tuple[Axis, ...], is_added: bool, dim: int) -> _Layout:
    like = torch.empty(shape, device="meta")
    return _reshaped(
        _Layout(shape, Origins(0, axes)), (like.unsqueeze if is_added else like.squeeze)(dim).shape
    )


def _reshaped(it: _Layout, shape: Sequence[int]) -> _Layout:
    try:
        return _Layout(tuple(shape), moves.reshaped(it.origins, shape))
    except Uneven:
        return _Layout(tuple(shape), it.origins)


def _along(inputs: Sequence[_Layout], dim: int, move: Callable[[list[Origins], int], Any]) -> Any:
    """Make a move that changes only one axis. `move` gives origins, or a list of them."""
    dim %= len(inputs[0].shape)
    try:
        moved = move([it.exact() for it in inputs], dim)
    except Uneven:
        return _by_rows(inputs, dim, move)
    return (
        _Layout(moved.shape, moved) if isinstance(moved, Origins) else [_Layout(it.shape, it) for it in moved]
    )


def _by_rows(inputs: Sequence[_Layout], dim: int, move: Callable[[list[Origins], int], Any]) -> Any:
    """Number the rows, make the move for each index of the axes before `dim`, and list where they end up."""
    flat, tail = _as_rows(inputs, dim)
    before, between = inputs[0].shape[:dim], inputs[0].shape[dim + 1 : len(inputs[0].shape) - len(tail)]
    width, count = math.prod(between), math.prod(before)
    # The move is made once, to an axis of (input, index). Each of those stands for `width` rows.
    numbered = [
        Origins(at, (range(0, it.shape[dim] * len(flat), len(flat)),)) for at, it in enumerate(inputs)
    ]
    moved, results = move(numbered, 0), []
    for it in [moved] if isinstance(moved, Origins) else moved:
        places = [divmod(it.first + step, len(flat)) for step in (it.axes[0] if it.axes else [0])]
        points = [
            flat[at].first + flat[at].axes[0][(outer * inputs[at].shape[dim] + index) * width + inner]
            for outer in range(count)
            for index, at in places
            for inner in range(width)
        ]
        shape = (*before, *it.shape, *between, *tail)
        results.append(_reshaped(_Layout(shape, Origins(0, flat[0].axes).with_axis(0, points)), shape))
    return results[0] if isinstance(moved, Origins) else results


def _as_rows(inputs: Sequence[_Layout], dim: int) -> tuple[list[Origins], tuple[int, ...]]:
    """The inputs as lists of the longest rows that are all laid out alike, and the shape of those."""
    for start in range(dim + 1, len(inputs[0].shape) + 1):
        tail = inputs[0].shape[start:]
        if sum(math.prod(it.shape[:start]) for it in inputs) > MAX_ROWS:
            break
        rows = [_reshaped(it, (math.prod(it.shape[:start]), *tail)) for it in inputs]
        if all(
            it.origins.shape == it.shape and it.origins.axes[1:] == rows[0].origins.axes[1:] for it in rows
        ):
            return [it.origins for it in rows], tail
    raise Uneven("it moves pieces that were rearranged in different ways")


def _of_one(move: Callable[..., Any]) -> Callable[..., Any]:
    """A move of one tensor, whose first argument is the axis."""
    return lambda inputs, dim=0, *args: _along(inputs, dim, lambda it, at: move(it[0], at, *args))


def _index(inputs: Sequence[_Layout], indices: Sequence[Any]) -> Any:
    chosen = [(dim, it) for dim, it in enumerate(indices) if it is not None]
    if len(chosen) != 1:
        raise Computes("it picks elements along several axes at once")
    return _of_one(moves.picked)(inputs, *chosen[0])


def _split(inputs: Sequence[_Layout], sizes: int | Sequence[int], dim: int = 0) -> Any:
    return _along(inputs, dim, lambda it, at: moves.split(it[0], sizes, at))


def _stack(inputs: Sequence[_Layout], dim: int = 0) -> Any:
    dim %= len(inputs[0].shape) + 1
    return _along([_reshaped(it, (*it.shape[:dim], 1, *it.shape[dim:])) for it in inputs], dim, moves.joined)


def _unbind(inputs: Sequence[_Layout], dim: int = 0) -> list[_Layout]:
    return [_of_one(moves.selected)(inputs, dim, index) for index in range(inputs[0].shape[dim])]


def _turning(move: Callable[..., Origins]) -> Callable[..., _Layout]:
    return lambda inputs, *args: _Layout((it := move(inputs[0].exact(), *args)).shape, it)


_CPU = torch.device("cpu")
_COPIES = {aten.alias, aten.clone, aten.detach, aten._to_copy}
#: They keep the elements' order.
_RESHAPES = {aten.view, aten._unsafe_view, aten.squeeze, aten.unsqueeze}
_MOVES: dict[Any, Callable[..., Any]] = {
    aten.slice: _of_one(moves.sliced),
    aten.select: _of_one(moves.selected),
    aten.index_select: _of_one(moves.picked),
    aten.index: _index,
    aten.split: _split,
    aten.split_with_sizes: _split,
    aten.unbind: _unbind,
    aten.permute: _turning(moves.permuted),
    aten.transpose: _turning(moves.transposed),
    aten.t: _turning(lambda it: moves.transposed(it, 0, -1)),
    aten.cat: lambda inputs, dim=0: _along(inputs, dim, moves.joined),
    aten.stack: _stack,
}
