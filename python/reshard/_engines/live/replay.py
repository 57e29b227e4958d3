"""Makes a load's computations again, and writes their results to where the engine has them."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import torch

from .flow import Part, Piece, Value, groups_of
from .strided import Copy, between, strides_of
from .tape import Call, Shapes, Slot, Step, Tape, Unfollowable, leaves, mapped
from .views import View, ends_of

#: Copies, each with the storage that it reads, or with the result that a replay will have made by then.
Reads: TypeAlias = Sequence[tuple[torch.UntypedStorage | tuple[int, int], Copy]]
Results: TypeAlias = dict[tuple[int, int], torch.UntypedStorage]


class _Computation(NamedTuple):
    at: int
    step: Step
    call: Call
    reads: dict[int, Reads]
    #: For each view that it writes, the copies to the engine's storages.
    kept: dict[int, list[tuple[torch.UntypedStorage, Copy]]]
    #: The results that nothing after it reads.
    last: list[tuple[int, int]]


class Replay:
    """Computations that need each other's results.

    Attributes:
        names: The version's tensors that they read.
    """

    def __init__(
        self,
        tape: Tape,
        part: Part,
        chosen: list[int],
        reads_of: Callable[[str, Copy], Reads],
        storages: Mapping[int, torch.UntypedStorage],
    ) -> None:
        self.names: set[str] = set()

        def bound(pieces: list[Piece]) -> Iterator[tuple[torch.UntypedStorage | tuple[int, int], Copy]]:
            for value, copy in pieces:
                if isinstance(value, int):
                    self.names.add(part.names[value])
                    yield from reads_of(part.names[value], copy)
                else:
                    ends[value] = at
                    yield value, copy

        ends: dict[tuple[int, int], int] = {}
        self._computations = []
        for at in chosen:
            step, call = tape.steps[part.steps[at]], tape.calls[part.steps[at]]
            reads: dict[int, Reads] = {
                view: list(bound(it)) for view, it in part.flow.computations[at].items()
            }
            padded = {
                view: it for view, it in call.before.items() if not _fills(reads[view], step.views[view])
            }
            kept = {
                view: [
                    (storages[part.memories[memory]], it) for memory, it in part.flow.kept.get((at, view), ())
                ]
                for view in step.writes
            }
            ends |= {(at, view): at for view in step.writes}
            self._computations.append(_Computation(at, step, call._replace(before=padded), reads, kept, []))
        by_step = {it.at: it for it in self._computations}
        for value, at in ends.items():
            by_step[at].last.append(value)

    def as_cast(self) -> tuple[torch.Tensor, torch.Tensor] | None:
        """What it writes and reads, if it only casts a buffer into the engine, which needs no Python."""
        it, *others = self._computations
        if others or it.call.function is not torch.ops.aten.copy_.default or len(it.reads.get(1, ())) != 1:
            return None
        (to, read), ((storage, copy),), kept = it.step.views, it.reads[1], it.kept[0]
        is_plain = to.shape == read.shape and all(read.strides)
        if isinstance(storage, tuple) or not is_plain or not _is_whole(kept, to, is_read=False):
            return None
        # A buffer may have the whole tensor, or only the box that is read.
        size = read.dtype.itemsize
        for strides in (read.strides, strides_of(read.shape)):
            if copy == between(size, read.shape, (copy.start // size, strides), (0, read.strides)):
                return to.on(kept[0][0], kept[0][1].to), read._replace(strides=strides).on(
                    storage, copy.start
                )
        return None

    def run(self) -> bool:
        """Return whether each guard has given what it did on the tape."""
        results: Results = {}
        for it in self._computations:
            if not _compute(it, results):
                return False
            for value in it.last:
                results.pop(value, None)
        return True


def chains_of(part: Part) -> Iterator[list[int]]:
    """A part's computations, in groups that need nothing of each other."""

    def needed(at: int) -> list[int]:
        values: Iterator[Value] = (
            it.value for pieces in part.flow.computations[at].values() for it in pieces
        )
        return [at, *(it[0] for it in values if not isinstance(it, int))]

    steps = list(part.flow.computations)
    return ([steps[it] for it in group] for group in groups_of(list(map(needed, steps))))


def _compute(it: _Computation, results: Results) -> bool:
    step, call, tensors, in_place = it.step, it.call, {}, set()
    for at, view in enumerate(step.views):
        if at in it.reads:
            tensors[at] = _gathered(
                view, it.reads[at], results, call.before.get(at), is_written=at in it.kept
            )
        elif at in call.results:
            continue
        elif (it.at, at) in it.last and _is_whole(kept := it.kept[at], view, is_read=False):
            tensors[at] = view.on(kept[0][0], kept[0][1].to)
            in_place.add(at)
        else:
            tensors[at] = view.on(_room(view, is_zeroed=False))

    def given(argument: Any) -> Any:
        return tensors[argument.at] if isinstance(argument, Slot) else argument

    result = call.function(*mapped(given, call.args), **mapped(given, call.kwargs))
    told = Shapes.of(result) if isinstance(call.value, Shapes) else result
    if step.is_guard and (not isinstance(told, type(call.value)) or told != call.value):
        return False
    made = list(leaves(result, torch.Tensor))
    for at in it.kept.keys() - in_place:
        view, tensor = step.views[at], made[call.results[at]] if at in call.results else tensors[at]
        if tensor.shape != view.shape:
            return False
        if tensor.stride() != view.strides or tensor.storage_offset():
            tensor = view.on(_room(view, is_zeroed=False)).copy_(tensor)
        results[it.at, at] = storage = tensor.untyped_storage()
        for to, copy in it.kept[at]:
            torch.Tensor.copy_(*ends_of(copy, storage, to))
    return True


def _gathered(
    view: View, reads: Reads, results: Results, before: torch.Tensor | None, *, is_written: bool
) -> torch.Tensor:
    copies = [(results[it] if isinstance(it, tuple) else it, copy) for it, copy in reads]
    if not is_written and _is_whole(copies, view, is_read=True):
        return view.on(copies[0][0], copies[0][1].start)
    tensor = view.on(room := _room(view, is_zeroed=not _fills(reads, view)))
    if before is not None:
        if view.nbytes != before.nbytes:
            raise Unfollowable("it computes with padding that it has broadcast")
        tensor.copy_(before)
    for storage, copy in copies:
        torch.Tensor.copy_(*ends_of(copy, storage, room))
    return tensor


def _fills(reads: Reads, view: View) -> bool:
    """Pieces that were taken from the view's whole span have more bytes, and prove nothing."""
    return sum(it.nbytes for _, it in reads) == view.nbytes


def _is_whole(copies: Sequence[tuple[torch.UntypedStorage, Copy]], view: View, *, is_read: bool) -> bool:
    """Whether the other end of the only copy is laid out as the view is, and so can stand for it."""
    if len(copies) != 1:
        return False
    storage, copy = copies[0]
    own, other = (copy.to, copy.start) if is_read else (copy.start, copy.to)
    is_alike = copy.keeps_strides and copy.dims == view.packed().dims and own == 0
    return is_alike and other % view.dtype.itemsize == 0 and storage.device == view.device


def _room(view: View, *, is_zeroed: bool) -> torch.UntypedStorage:
    make = torch.zeros if is_zeroed else torch.empty
    return make(view.packed().end, dtype=torch.uint8, device=view.device).untyped_storage()
