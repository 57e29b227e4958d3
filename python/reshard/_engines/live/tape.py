"""Records every operation of torch that touches a byte which came from a version. It knows no engine."""

from __future__ import annotations

import functools
import re
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode, _disable_current_modes

from reshard._torch.streams.slices import written_by

from .. import progress
from .constants import Filled
from .moves import COPIES, moves_of
from .strided import Copy, between
from .views import View

#: They use nothing of a tensor but its shape.
SHAPE_ONLY = {"empty_like", "new_empty", "new_empty_strided", "set_", "is_pinned", "is_same_size"}
SHAPE_ONLY |= {
    "_has_compatible_shallow_copy_type",
    "record_stream",
    "_unsafe_view",
    "t_",
    "transpose_",
    "squeeze_",
    "unsqueeze_",
}
#: They fill their result, and read no values that could be a version's.
FILLS = {"zeros_like", "ones_like", "full_like", "new_zeros", "new_ones", "new_full", "lift_fresh"}
#: They read nothing of what they write to.
OVERWRITES = {"copy_", "fill_", "zero_", "prepack_moe_weight"}
COLLECTIVE = re.compile(r"c10d|all_?reduce|all_?gather|reduce_scatter|all_?to_?all")
#: What a computation reads beside a version's bytes is padding. Up to this size it is kept, and above it
#: is taken to be zeros, which the check then tries.
KEPT_BYTES = 1 << 16


class Unfollowable(Exception):
    """The load can't be made into a map."""


@dataclass(frozen=True, slots=True)
class Slot:
    """Stands for one of a step's views among a call's arguments."""

    at: int


class Step(NamedTuple):
    """What an operation does to memory. It is the same for layers that are alike, but for their numbers."""

    #: Its arguments, and then its results.
    views: tuple[View, ...]
    reads: tuple[int, ...]
    writes: tuple[int, ...]
    #: If it only moves elements, its copies, each with the view that it reads.
    moves: tuple[tuple[int, Copy], ...] | None
    #: Whether it gives Python a value, or a shape that depends on values.
    is_guard: bool


class Shapes(tuple[torch.Size, ...]):
    """What Python learns from an operation such as `nonzero`."""

    @classmethod
    def of(cls, result: Any) -> Shapes:
        return cls(it.shape for it in leaves(result, torch.Tensor))


class Call(NamedTuple):
    """What it takes to make an operation again."""

    function: Callable[..., Any]
    args: Any
    kwargs: Any
    #: For each result that is a view of the step, its place among the results.
    results: dict[int, int]
    #: The values of small arguments.
    before: dict[int, torch.Tensor]
    #: What a guard gave.
    value: Any = None


_COPY = Call(torch.ops.aten.copy_.default, (Slot(0), Slot(1)), {}, {}, {})


class Tape(TorchDispatchMode):
    """In its block it records this thread's operations.

    Attributes:
        steps: They are in order, and `calls` has one for each.
        sources: The names of the memories that began as a version's tensors.
        filled: What the load has written that comes from no version.
        failure: Why the record is incomplete, if it is. The load goes on, since other ranks may wait for it.
    """

    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.steps: list[Step] = []
        self.calls: list[Call] = []
        self.sources: dict[int, str] = {}
        self.filled = Filled()
        self.failure: str | None = None
        self._numbers: weakref.WeakKeyDictionary[torch.UntypedStorage, int] = weakref.WeakKeyDictionary()
        self._count = 0
        self._escapes = _Escapes(self)

    def __enter__(self) -> Tape:
        self._escapes.__enter__()  # type: ignore[no-untyped-call]
        super().__enter__()  # type: ignore[no-untyped-call]
        return self

    def __exit__(self, *error: Any) -> None:
        super().__exit__(*error)  # type: ignore[no-untyped-call]
        self._escapes.__exit__(*error)  # type: ignore[no-untyped-call]

    def source(self, name: str, tensor: torch.Tensor) -> torch.Tensor:
        """The tensor must be contiguous, and all of its storage."""
        if tensor.numel():
            self.sources[self._view(tensor).memory] = name
        return tensor

    def survivors(self) -> dict[int, torch.UntypedStorage]:
        """The memories that still exist."""
        return {number: it for it, number in self._numbers.items()}

    def knows(self, tensor: torch.Tensor) -> bool:
        return (
            tensor.layout is torch.strided
            and tensor.numel() > 0
            and tensor.untyped_storage() in self._numbers
        )

    def guard(self, function: Callable[..., Any], tensor: torch.Tensor) -> None:
        """Note a call that gives a tensor's values to Python, and that the dispatcher doesn't see."""
        with _disable_current_modes():
            self.calls.append(Call(function, (Slot(0),), {}, {}, {0: tensor.clone()}, function(tensor)))
        self.steps.append(Step((self._view(tensor),), (0,), (), None, True))

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, name = kwargs or {}, function.overloadpacket.__name__
        progress.note()
        if name in FILLS and "out" not in kwargs:
            result = function(*args, **kwargs)
            with torch._C.DisableTorchFunction():
                self.filled.note((), leaves(result, torch.Tensor))
            return result
        if name in SHAPE_ONLY or (function.is_view and name not in COPIES):
            return function(*args, **kwargs)
        with torch._C.DisableTorchFunction():
            if name == "copy_" and self._is_plain_copy(*args[:2]):
                return self._record_copy(function, *args)
            tensors = list(leaves((args, kwargs), torch.Tensor))
            if any(map(self.knows, tensors)) and not any(it.is_meta for it in tensors):
                return self._record(function, name, args, kwargs)
            result = function(*args, **kwargs)
            if not (name.startswith("empty") or function.is_view):
                read = tensors[1:] if name in OVERWRITES else tensors
                self.filled.note(read, written_by(function, args, kwargs) or leaves(result, torch.Tensor))
        return result

    def _is_plain_copy(self, to: torch.Tensor, read: Any) -> bool:
        is_alike = isinstance(read, torch.Tensor) and (to.dtype, to.shape) == (read.dtype, read.shape)
        return is_alike and not to.is_meta and self.knows(read)

    def _record_copy(self, function: Any, to: torch.Tensor, read: torch.Tensor, *rest: Any) -> Any:
        """A shorter way to what `_record` would note. Most of a load is these."""
        new, old = views = self._view(to), self._view(read)
        copy = between(to.itemsize, new.shape, (old.offset, old.strides), (new.offset, new.strides))
        self.steps.append(Step(views, (1,), (0,), ((1, copy),), False))
        self.calls.append(_COPY)
        return function(to, read, *rest)

    def _record(self, function: Any, name: str, args: Any, kwargs: Any) -> Any:
        written = [args[0]] if name == "copy_" else written_by(function, args, kwargs)
        written = [it for it in written if it.numel()]
        outs = {id(it) for it in (written if name in OVERWRITES else leaves(kwargs.get("out"), torch.Tensor))}
        writes, given, before = {id(it) for it in written}, [], {}

        def noted(it: Any) -> Any:
            if not isinstance(it, torch.Tensor):
                return it
            if id(it) not in writes and not self.knows(it):
                # A copy of a constant is never made again.
                return None if name == "copy_" else it.detach().clone()
            given.append(it)
            if name != "copy_" and id(it) not in outs and it.nbytes <= KEPT_BYTES:
                before[len(given) - 1] = it.detach().clone()
            return Slot(len(given) - 1)

        own_args, own_kwargs = mapped(noted, (args, kwargs))
        views = [self._view(it) for it in given]
        reads = tuple(at for at, it in enumerate(given) if id(it) not in outs)
        result = function(*args, **kwargs)
        old = {it.untyped_storage() for it in leaves((args, kwargs), torch.Tensor)}
        results, targets = {}, [(at, it) for at, it in enumerate(given) if id(it) in writes]
        for place, it in enumerate(leaves(result, torch.Tensor)):
            if it.numel() and not it.is_meta and it.untyped_storage() not in old:
                results[len(views)] = place
                targets.append((len(views), it))
                views.append(self._view(it))
        value = self._told(function, name, args, result)
        is_guard = value is not None
        if _is_collective(function):
            self.failure = f"it calls {function} on weights, which ranks would have to replay together"
        elif not (targets or is_guard) and function.namespace != "aten":
            self.failure = f"{function} takes weights where they can't be followed"
        elif targets or is_guard:
            moves = self._moves(function, name, (args, kwargs), views, targets)
            self.steps.append(Step(tuple(views), reads, tuple(at for at, _ in targets), moves, is_guard))
            self.calls.append(Call(function, own_args, own_kwargs, results, before, value))
        return result

    def _told(self, function: Any, name: str, args: Any, result: Any) -> Any:
        """What an operation tells Python of the version's values, if anything."""
        if any(True for _ in leaves(result, bool | int | float | complex)):
            return result
        if torch.Tag.dynamic_output_shape not in function.tags:
            return None
        masks = (it for it in leaves(args[1:], torch.Tensor) if it.dtype in (torch.bool, torch.uint8))
        return Shapes.of(result) if name != "index" or any(map(self.knows, masks)) else None

    def _moves(
        self,
        function: Any,
        name: str,
        given: Any,
        views: Sequence[View],
        targets: list[tuple[int, torch.Tensor]],
    ) -> tuple[tuple[int, Copy], ...] | None:
        # An index that comes from the version makes the move depend on values.
        is_by_values = name.startswith("index") and any(map(self.knows, leaves(given[0][1:], torch.Tensor)))
        if (
            len(targets) != 1
            or is_by_values
            or not (moves := moves_of(function, name, given[0], given[1], targets[0][1]))
        ):
            return None
        places = {it.memory: at for at, it in enumerate(views)}
        return tuple(
            (places[self._numbers[it.untyped_storage()]], copy) for it, copy in moves if self.knows(it)
        )

    def _view(self, it: torch.Tensor) -> View:
        if (number := self._numbers.get(storage := it.untyped_storage())) is None:
            number = self._numbers[storage] = self._count
            self._count += 1
        return View(number, it.dtype, it.device, tuple(it.shape), it.stride(), int(it.storage_offset()))


class _Escapes(TorchFunctionMode):
    """The ways to a tensor's values that the dispatcher doesn't see."""

    def __init__(self, tape: Tape) -> None:
        self._tape = weakref.proxy(tape)

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in _ESCAPES and self._tape.knows(args[0]):
            if function is torch.Tensor.tolist:
                self._tape.guard(function, args[0])
            else:
                self._tape.failure = f"it takes weights out of torch, by {function.__name__}"
        return function(*args, **(kwargs or {}))


@functools.cache
def _is_collective(function: Any) -> bool:
    return bool(COLLECTIVE.search(str(function)))


def leaves(tree: Any, kind: Any) -> Iterator[Any]:
    """Unlike torch's own walk, it makes no cycle, so a tensor is freed as soon as its loader drops it."""
    if isinstance(tree, kind):
        yield tree
    elif isinstance(tree, list | tuple | dict):
        for it in tree.values() if isinstance(tree, dict) else tree:
            yield from leaves(it, kind)


def mapped(function: Callable[[Any], Any], tree: Any) -> Any:
    if isinstance(tree, dict):
        return {key: mapped(function, it) for key, it in tree.items()}
    if type(tree) in (list, tuple):
        return type(tree)(mapped(function, it) for it in tree)
    return function(tree)


_ESCAPES = {torch.Tensor.tolist, torch.Tensor.numpy, torch.Tensor.__array__, torch.Tensor.__dlpack__}
