"""Where an engine keeps each of a version's tensors, and what it computes from them."""

from __future__ import annotations

import contextlib
import functools
import gc
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from typing import TypeAlias

import torch

import reshard
from reshard import Shard
from reshard._shard import Views
from reshard._torch.device.workspace import Workspace
from reshard._torch.tensors.dtypes import dtype_of

from .. import progress
from ..uploads import Uploads
from .attributes import Attributes, lessons_of
from .constants import Constants
from .flow import Part, parts_of
from .reachable import Addresses, Renewed, reachable
from .replay import Reads, Replay, chains_of
from .shards import alone, apart, by_tensor, cover, fill, reads_of
from .strided import Box, Copy
from .tape import Tape, Unfollowable
from .views import ends_of, tensor_on

#: It gives shards that have all that the buffers would of a stored tensor.
Values: TypeAlias = Callable[[str], Sequence[Shard]]


class Diverged(Exception):
    """The engine's own code would have seen other values, so only its own load is right."""

    def __init__(self, names: Collection[str]) -> None:
        super().__init__(f"its loader decides by the values of {listed(names)}")
        self.names = names


class Map:
    """It stands in for the engine's load of every version that has the same tensors.

    Attributes:
        shards: What a reader must fill. With `is_in_place` they are views of the engine's own memory, but
            for the tensors that are `buffered`. Without, they are the buffers that it was given.
        renewed: The tensors whose objects the load replaces.
        fixed: Tensors that had their real values on the tape, so that no check has covered others.
    """

    def __init__(
        self,
        tape: Tape,
        model: torch.nn.Module,
        old: Container[int],
        info: reshard.Info,
        buffers: Sequence[Shard],
        values: Values,
        fixed: Collection[str],
        *,
        in_place: bool,
        workspace: Workspace | None,
    ) -> None:
        """Its shards start with these values. With a `workspace`, they are all on its device.

        Args:
            old: The ids of the tensors that are the same objects as before the tape.
        """
        self._workspace, self._home = workspace, workspace.device if workspace else torch.device("cpu")
        found = reachable(model)
        reached = {it.tensor.untyped_storage() for it in found if it.tensor.layout is torch.strided}
        if not reached.issuperset(tape.survivors().values()):
            # A loader's cycles may still have what it has dropped.
            gc.collect()
        self._storages, self._info, self.is_in_place = tape.survivors(), info, in_place
        if kept := {name for it, name in tape.sources.items() if it in self._storages}:
            raise Unfollowable(f"it keeps {listed(kept)} without a copy")
        self._unreached = {at: it for at, it in self._storages.items() if it not in reached and it.nbytes()}
        self.shards: list[Shard] = [] if in_place else list(buffers)
        self.buffered: list[str] = []
        self.fixed = set(fixed)
        self._own: dict[str, list[Shard]] = {}
        #: What each writes and reads.
        self._copies: list[tuple[torch.Tensor, torch.Tensor]] = []
        self._replays: list[Replay] = []
        given = by_tensor(info, buffers)
        forms = {
            it: (info.tensors[it].shape, dtype_of(info.tensors[it]).itemsize) for it in tape.sources.values()
        }
        #: A loader that decides otherwise may read more than it did on the tape, so then no byte is dropped.
        self._keeps_all = in_place and any(it.is_guard for it in tape.steps)
        gaps: list[tuple[torch.UntypedStorage, Copy]] = []
        for part in parts_of(tape, forms, {at: it.nbytes() for at, it in self._storages.items()}):
            self._add(tape, part, given, values)
            gaps += [(self._storages[part.memories[memory]], it) for memory, it in part.flow.gaps]
        self._uploads = Uploads(self._copies)
        self._copies = self._uploads.plain
        filled = list(tape.filled.within(reached - set(self._storages.values())))
        self._constants = Constants(gaps + filled)
        for name in [it for it in given if it not in self._own] if self._keeps_all else ():
            self._own[name] = self._buffered(name, given, values)
            self.shards += self._own[name]
        self._own = {name: self._own.get(name, []) for name in fixed}
        self._fixed = {name: [_bytes(it) for it in own] for name, own in self._own.items()}
        self._devices = {it.device for it in self._storages.values() if it.device.type != "cpu"}
        self._addresses = Addresses(found, {*self._storages.values(), *(it for it, _ in filled)})
        self._attributes = Attributes(model)
        self._lessons, self.renewed = (
            lessons_of(model),
            Renewed(it for it in found if id(it.tensor) not in old),
        )
        # Some layers cache what they derive from a weight until its version counter moves.
        self._written = list({id(it.tensor): it.tensor for it in found if tape.knows(it.tensor)}.values())

    def check_reach(self, tape: Tape, scratch: Iterable[torch.Tensor]) -> None:
        """Raise if the load has left something of the weights where no check sees it, but for `scratch`."""
        own = {it.untyped_storage() for it in scratch}
        if lost := [at for at, it in self._unreached.items() if it not in own]:
            raise Unfollowable(f"it keeps what it has made of {listed(_sources(tape, lost))} out of reach")

    @property
    def computes(self) -> bool:
        """Whether `write` needs as much of the device's memory as the engine's own load may."""
        return bool(self._replays)

    def shards_and(self, others: Iterable[Shard]) -> list[Shard]:
        """For a reader that also fills others, which are where the shards are."""
        return Views([*self.shards, *others], self._workspace)

    def wait_for_the_engine(self) -> None:
        """A reader has a stream of its own, and a step may still be queued on the engine's."""
        for device in self._devices:
            torch.accelerator.synchronize(device)

    def has_moved(self) -> bool:
        """Whether the engine has replaced some memory, whose old self would pass its sums for ever."""
        return self._addresses.have_moved()

    def why_void(self) -> str | None:
        """Why only the engine's own load is right for this update. That must then be in `replaced`."""
        if self.has_moved():
            return self._fail("the engine has replaced some of its tensors")
        if taken := listed(self.renewed.taken()):
            return self._fail(f"something has come to refer to {taken}, which the engine's load replaces")
        changed = self._attributes.changed()
        return f"the model has another {listed(changed)} than its map has seen" if changed else None

    def end(self, error: Diverged) -> str:
        """For a version that has diverged, as the next ones may. Return the reason."""
        return self._fail(str(error))

    def replaced(self) -> contextlib.AbstractContextManager[None]:
        """The block has the engine's own load in its place, from which a later map can learn."""
        return self._attributes.tried()

    @torch.no_grad()
    def write(self) -> None:
        """Finish an update, once the shards have the version.

        It writes all else that the load did, changed or not, since no sum would show that other code has.
        If it raises `Diverged`, the shards still have the version, and the model doesn't.
        """
        self._constants.write()
        self._uploads.start()
        diverged = {it for it in self._fixed if not self._is_as_recorded(it)}
        for replay in self._replays:
            progress.note()
            if not replay.run():
                diverged |= replay.names
        self.wait_for_the_engine()
        torch.autograd.graph.increment_version(self._written)
        if diverged:
            raise Diverged(diverged)

    def copy_to(self, buffers: Iterable[Shard]) -> None:
        """Give them all that the engine needs of the version in the shards."""
        own = by_tensor(self._info, self.shards)
        for name, given in by_tensor(self._info, buffers).items():
            fill(given, own.get(name, ()))

    def _fail(self, reason: str) -> str:
        self._lessons.failure = reason
        return reason

    def _add(self, tape: Tape, part: Part, buffers: dict[str, list[Shard]], values: Values) -> None:
        @functools.cache
        def flat(memory: int, dtype: torch.dtype) -> torch.Tensor:
            return tensor_on(self._storages[part.memories[memory]], dtype, 0, [0], [1])

        for at, name in enumerate(part.names):
            progress.note()
            tensor, own = self._info.tensors[name], None
            if self.is_in_place and at in part.flow.homes:
                (boxes, copies), dtype = part.flow.homes[at], dtype_of(tensor)
                own = [_shard(tensor, it, flat(memory, dtype)) for memory, it in boxes]
                own = own if all(it.array.device == self._home for it in own) else None
            if own is None or (self._keeps_all and not cover(own, buffers.get(name, ()))):
                own, copies = self._buffered(name, buffers, values), part.flow.kept.get(at, [])
            else:
                fill(own, values(name))
            self._own[name] = own
            self.shards += own if self.is_in_place else ()
            for memory, copy in copies:
                to = self._storages[part.memories[memory]]
                self._copies += [ends_of(it, read, to) for read, it in reads_of(copy, own, tensor.shape)]
        for chosen in chains_of(part):
            replay = Replay(tape, part, chosen, self._reads_of, self._storages)
            if pair := replay.as_cast():
                self._copies.append(pair)
            else:
                self._replays.append(replay)

    def _buffered(self, name: str, buffers: dict[str, list[Shard]], values: Values) -> list[Shard]:
        self.buffered.append(name)
        own = apart(buffers.get(name, ()))
        own = [alone(it, self._home) for it in own] if self.is_in_place else own
        fill(own, [it for it in values(name) if it not in buffers.get(name, ())])
        return own

    def _reads_of(self, name: str, copy: Copy) -> Reads:
        return reads_of(copy, self._own[name], self._info.tensors[name].shape)

    def _is_as_recorded(self, name: str) -> bool:
        return all(map(torch.equal, map(_bytes, self._own[name]), self._fixed[name]))


def listed(names: Collection[str]) -> str:
    """The first few, for a log."""
    first = sorted(names)[:4]
    return ", ".join(map(repr, first)) + (f" and {len(names) - 4} more" if len(names) > 4 else "")


def _sources(tape: Tape, memories: Collection[int]) -> set[str]:
    """The version's tensors that have gone into these memories."""
    found = set(memories)
    for step in reversed(tape.steps):
        if any(step.views[it].memory in found for it in step.writes):
            found.update(step.views[it].memory for it in step.reads)
    return {name for it, name in tape.sources.items() if it in found}


def _shard(tensor: reshard.TensorInfo, box: Box, memory: torch.Tensor) -> Shard:
    array, size = memory.as_strided(box.shape, box.strides, box.place), box.size
    return Shard(tensor.name, array, box.offset, tensor.shape, size=None if size == box.shape else size)


def _bytes(shard: Shard) -> torch.Tensor:
    flat: torch.Tensor = shard.array.clone(memory_format=torch.contiguous_format).view(-1)
    return flat.view(torch.uint8)
