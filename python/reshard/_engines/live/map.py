"""Where an engine keeps each of a version's tensors, and what it computes from them."""

from __future__ import annotations

import functools
import gc
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

import torch

import reshard
from reshard import Shard
from reshard._torch.tensors.dtypes import dtype_of

from .. import progress
from .flow import Part, parts_of
from .reachable import Addresses, reachable
from .replay import Reads, Replay, chains_of
from .shards import alone, apart, by_tensor, cover, fill, reads_of
from .strided import Copy
from .tape import Tape, Unfollowable
from .views import ends_of, tensor_on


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
    """

    def __init__(
        self,
        tape: Tape,
        model: torch.nn.Module,
        info: reshard.Info,
        buffers: Sequence[Shard],
        fixed: Collection[str],
        *,
        in_place: bool,
    ) -> None:
        """Its shards start with what the buffers have.

        `fixed` are tensors that had their real values on the tape, so that no check has covered others.
        """
        # A loader's cycles may still have what it has dropped.
        gc.collect()
        self._storages, self._info, self.is_in_place = tape.survivors(), info, in_place
        if kept := {name for it, name in tape.sources.items() if it in self._storages}:
            raise Unfollowable(f"it keeps {listed(kept)} without a copy")
        self.shards: list[Shard] = [] if in_place else list(buffers)
        self.buffered: list[str] = []
        self._own: dict[str, list[Shard]] = {}
        #: For each tensor, what its copies write and read, and the replays that read it.
        self._copies: dict[str, list[tuple[torch.Tensor, torch.Tensor]]] = defaultdict(list)
        self._replays: dict[str, list[Replay]] = defaultdict(list)
        given = by_tensor(info, buffers)
        forms = {
            it: (info.tensors[it].shape, dtype_of(info.tensors[it]).itemsize) for it in tape.sources.values()
        }
        #: A loader that decides otherwise may read more than it did on the tape, so then no byte is dropped.
        self._keeps_all = in_place and any(it.is_guard for it in tape.steps)
        for part in parts_of(tape, forms, self._storages):
            self._add(tape, part, given)
        for name in [it for it in given if it not in self._own] if self._keeps_all else ():
            self._own[name] = self._buffered(name, given)
            self.shards += self._own[name]
        self._own = {name: self._own.get(name, []) for name in fixed}
        self._fixed = {name: [_bytes(it) for it in own] for name, own in self._own.items()}
        busy = {*self._copies, *self._replays, *fixed}
        names = (info.tensors[it.name].alias_of or it.name for it in self.shards)
        #: The shards whose changes need any work, by their places.
        self._busy = {at: name for at, name in enumerate(names) if name in busy}
        self._devices = {it.device for it in self._storages.values() if it.device.type != "cpu"}
        self._addresses = Addresses(reachable(model), set(self._storages.values()))
        # Some layers cache what they derive from a weight until its version counter moves.
        self._parameters = [it for it in model.parameters() if tape.knows(it)]

    def has_moved(self) -> bool:
        """Whether the engine has replaced some memory, whose old self would pass its sums for ever."""
        return self._addresses.have_moved()

    @torch.no_grad()
    def write(self, changed: Iterable[int] | None) -> None:
        """Finish an update, once the shards at these places have changed, or else all.

        If it raises `Diverged`, the shards still have the version, and the model doesn't.
        """
        places = self._busy if changed is None else filter(self._busy.__contains__, changed)
        names = dict.fromkeys(map(self._busy.__getitem__, places))
        if pairs := [it for name in names for it in self._copies.get(name, ())]:
            torch._foreach_copy_([to for to, _ in pairs], [read for _, read in pairs], non_blocking=True)
        diverged = {it for it in self._fixed.keys() & names if not self._is_as_recorded(it)}
        for replay in dict.fromkeys(it for name in names for it in self._replays.get(name, ())):
            progress.note()
            if not replay.run():
                diverged |= replay.names
        for device in self._devices:
            torch.accelerator.synchronize(device)
        torch.autograd.graph.increment_version(self._parameters)
        if diverged:
            raise Diverged(diverged)

    def copy_to(self, buffers: Iterable[Shard]) -> None:
        """Give them all that the engine needs of the version in the shards."""
        own = by_tensor(self._info, self.shards)
        for name, given in by_tensor(self._info, buffers).items():
            fill(given, own.get(name, ()))

    def _add(self, tape: Tape, part: Part, buffers: dict[str, list[Shard]]) -> None:
        @functools.cache
        def flat(memory: int, dtype: torch.dtype) -> torch.Tensor:
            return tensor_on(self._storages[part.memories[memory]], dtype, 0, [0], [1])

        for at, name in enumerate(part.names):
            progress.note()
            tensor, own = self._info.tensors[name], None
            if self.is_in_place and at in part.flow.homes:
                (boxes, copies), dtype = part.flow.homes[at], dtype_of(tensor)
                arrays = (
                    (it, flat(memory, dtype).as_strided(it.size, it.strides, it.place))
                    for memory, it in boxes
                )
                own = [Shard(name, array, it.offset, tensor.shape) for it, array in arrays]
            if own is None or (self._keeps_all and not cover(own, buffers.get(name, ()))):
                own, copies = self._buffered(name, buffers), part.flow.kept.get(at, [])
            else:
                fill(own, buffers.get(name, ()))
            self._own[name] = own
            self.shards += own if self.is_in_place else ()
            for memory, copy in copies:
                to = self._storages[part.memories[memory]]
                self._copies[name] += [
                    ends_of(it, read, to) for read, it in reads_of(copy, own, tensor.shape)
                ]
        for chosen in chains_of(part):
            replay = Replay(tape, part, chosen, self._reads_of, self._storages)
            for name in replay.names:
                if pair := replay.as_cast():
                    self._copies[name].append(pair)
                else:
                    self._replays[name].append(replay)

    def _buffered(self, name: str, buffers: dict[str, list[Shard]]) -> list[Shard]:
        self.buffered.append(name)
        own = apart(buffers.get(name, ()))
        return list(map(alone, own)) if self.is_in_place else own

    def _reads_of(self, name: str, copy: Copy) -> Reads:
        return reads_of(copy, self._own[name], self._info.tensors[name].shape)

    def _is_as_recorded(self, name: str) -> bool:
        return all(map(torch.equal, map(_bytes, self._own[name]), self._fixed[name]))


def listed(names: Collection[str]) -> str:
    """The first few, for a log."""
    first = sorted(names)[:4]
    return ", ".join(map(repr, first)) + (f" and {len(names) - 4} more" if len(names) > 4 else "")


def _bytes(shard: Shard) -> torch.Tensor:
    flat: torch.Tensor = shard.array.clone(memory_format=torch.contiguous_format).view(-1)
    return flat.view(torch.uint8)
