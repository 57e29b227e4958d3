"""Follows a tape's bytes, to find where each of a version's tensors ends up and what is computed from it.

Moves leave no trace: a memory is a list of pieces of *values*, which are a version's tensors and the results
of computations. Steps that share no memory are followed apart, and once for all layers that are alike.
"""

from __future__ import annotations

import contextlib
import functools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple, TypeAlias, TypeVar

from reshard._torch.tensors.origins import Uneven

from .. import progress
from .strided import Box, Copy, boxes_of, composed, copy_of, without
from .tape import Step, Tape
from .views import View

T = TypeVar("T", bound=Hashable)

#: A tensor may lie in this many boxes, or in more if they have `BOX_BYTES` each. A reader pays for each.
MAX_BOXES = 64
BOX_BYTES = 1 << 15

#: The number of a version's tensor, or those of a step and of the view that it writes.
Value: TypeAlias = int | tuple[int, int]
#: A tensor's shape, and the bytes of an element.
Form: TypeAlias = tuple[tuple[int, ...], int]


class Piece(NamedTuple):
    """Bytes of a value, and where they are."""

    value: Value
    copy: Copy


class Flow(NamedTuple):
    """What some steps come to."""

    #: For each computation that matters, the pieces of each view that it reads, as `View.packed` has them.
    computations: dict[int, dict[int, list[Piece]]]
    #: The pieces of each value that stay in the engine, each with its memory.
    kept: dict[Value, list[tuple[int, Copy]]]
    #: The tensors that the engine keeps all that it needs of: their boxes, and the pieces that repeat those.
    homes: dict[int, tuple[list[tuple[int, Box]], list[tuple[int, Copy]]]]
    #: The bytes of those memories that have no piece, such as padding.
    gaps: list[tuple[int, Copy]]


class Part(NamedTuple):
    """A flow, and what its numbers stand for on the tape."""

    flow: Flow
    steps: list[int]
    memories: list[int]
    names: list[str]


def parts_of(tape: Tape, forms: Mapping[str, Form], survivors: Mapping[int, int]) -> Iterator[Part]:
    """`survivors` has the size of each memory that the engine keeps."""

    def key(memory: int) -> int | str:
        return tape.sources.get(memory, memory)

    follow = functools.cache(_follow)
    for steps in groups_of([[key(it.memory) for it in step.views] for step in tape.steps]):
        memories: dict[int, int] = {}
        alike = tuple(_renumbered(tape.steps[at], memories) for at in steps)
        names: dict[str, int] = {}
        sources = tuple(
            (at, names.setdefault(tape.sources[it], len(names)))
            for it, at in memories.items()
            if it in tape.sources
        )
        kept = tuple((at, survivors[it]) for it, at in memories.items() if it in survivors)
        flow = follow(alike, sources, tuple(forms[it] for it in names), kept)
        yield Part(flow, steps, list(memories), list(names))


def groups_of(items: Sequence[Sequence[T]]) -> Iterable[list[int]]:
    """The places of the items, in groups that share no key. Each item has at least one."""
    parents: dict[T, T] = {}

    def root(key: T) -> T:
        while (parent := parents.setdefault(key, key)) != key:
            parents[key] = parents[parent]
            key = parents[key]
        return key

    for first, *others in items:
        for it in others:
            parents[root(it)] = root(first)
    groups = defaultdict(list)
    for at, keys in enumerate(items):
        groups[root(keys[0])].append(at)
    return groups.values()


def _renumbered(step: Step, memories: dict[int, int]) -> Step:
    return Step(
        tuple(View(memories.setdefault(it[0], len(memories)), *it[1:]) for it in step.views), *step[1:]
    )


class _Memory:
    """The pieces that one memory has now."""

    def __init__(self) -> None:
        #: Each has its first and its last place before it, since most calls pass over most pieces.
        self._pieces: list[tuple[int, int, Piece]] = []

    @property
    def pieces(self) -> list[Piece]:
        return [it for _, _, it in self._pieces]

    def add(self, pieces: Iterable[Piece]) -> None:
        self._pieces += [(it.copy.to, it.copy.end, it) for it in pieces]

    def erase(self, over: Copy) -> None:
        if hit := self._within(over):
            start, end = over.to, over.end
            self._pieces = [it for it in self._pieces if it[1] <= start or end <= it[0]]
            self.add(Piece(value, left) for value, copy in hit for left in without(copy, over))

    def copied(self, copy: Copy) -> list[Piece]:
        hit = self._within(copy.inverse())
        return [Piece(value, moved) for value, own in hit for moved in composed(own, copy)]

    def read(self, view: View) -> list[Piece]:
        packed = view.packed()
        try:
            return self.copied(packed)
        except Uneven:
            return self.copied(copy_of(packed.start, 0, [(packed.end, 1, 1)]))

    def gaps(self, size: int) -> list[Copy]:
        if sum(it.copy.nbytes for it in self.pieces) == size:
            return []
        (left := _Memory()).add([Piece(0, copy_of(0, 0, [(size, 1, 1)]))])
        for it in self.pieces:
            left.erase(it.copy)
        return [it.copy for it in left.pieces]

    def _within(self, written: Copy) -> list[Piece]:
        start, end = written.to, written.end
        return [it for first, last, it in self._pieces if first < end and start < last]


def _follow(
    steps: tuple[Step, ...],
    sources: tuple[tuple[int, int], ...],
    forms: tuple[Form, ...],
    survivors: tuple[tuple[int, int], ...],
) -> Flow:
    memories: dict[int, _Memory] = defaultdict(_Memory)
    for memory, source in sources:
        shape, size = forms[source]
        memories[memory].add([Piece(source, copy_of(0, 0, [(math.prod(shape) * size, 1, 1)]))])
    computations = {}
    for at, step in enumerate(steps):
        progress.note()
        made: dict[int, list[Piece]] = {}
        if step.moves is not None:
            with contextlib.suppress(Uneven):
                moved = (memories[step.views[read].memory].copied(copy) for read, copy in step.moves)
                made = {step.writes[0]: [it for each in moved for it in each]}
        if not made:
            reads = {it: memories[step.views[it].memory].read(step.views[it]) for it in step.reads}
            if any(reads.values()):
                computations[at] = reads
                made = {it: [Piece((at, it), step.views[it].packed().inverse())] for it in step.writes}
        for it in step.writes:
            memories[step.views[it].memory].erase(step.views[it].packed().inverse())
            memories[step.views[it].memory].add(made.get(it, ()))

    kept: dict[Value, list[tuple[int, Copy]]] = {}
    for memory, _ in survivors:
        for value, copy in memories[memory].pieces:
            kept.setdefault(value, []).append((memory, copy))
    inputs: dict[Value, list[Copy]] = defaultdict(list)
    for at in reversed(list(computations)):
        if steps[at].is_guard or any((at, it) in kept or (at, it) in inputs for it in steps[at].writes):
            for value, copy in (piece for it in computations[at].values() for piece in it):
                inputs[value].append(copy)
        else:
            del computations[at]
    homes = {}
    for source, form in enumerate(forms):
        with contextlib.suppress(Uneven):
            homes[source] = _home(form, kept.get(source, []), inputs.get(source, []))
    gaps = [(memory, it) for memory, size in survivors for it in memories[memory].gaps(size)]
    return Flow(computations, kept, homes, gaps)


def _home(
    form: Form, kept: list[tuple[int, Copy]], inputs: list[Copy]
) -> tuple[list[tuple[int, Box]], list[tuple[int, Copy]]]:
    """Choose pieces that have each needed byte once. It raises `Uneven` if there are none."""
    chosen: list[Copy] = []
    boxes, repeats = [], []

    def unhoused(copy: Copy) -> int:
        left = [copy.inverse()]
        for it in chosen:
            left = [part for each in left for part in without(each, it)]
        return sum(it.nbytes for it in left)

    for memory, copy in sorted(kept, key=lambda it: (-it[1].nbytes, len(it[1].dims))):
        if unhoused(copy) == copy.nbytes:
            with contextlib.suppress(Uneven):
                most = max(MAX_BOXES, copy.nbytes // BOX_BYTES)
                boxes += [(memory, it) for it in boxes_of(copy, *form, most)]
                chosen.append(copy.inverse())
                continue
        repeats.append((memory, copy))
    if any(map(unhoused, (*inputs, *(it for _, it in repeats)))):
        raise Uneven("the engine doesn't keep it in boxes")
    return boxes, repeats
