"""Where Bridge's export puts the elements of this rank's tensors. See `journal/megatron-bridge.md`."""

from __future__ import annotations

import contextlib
import functools
import itertools
import math
import re
import zlib
from collections.abc import Hashable, Iterator, Sequence
from typing import Any, NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.tensors.boxes import Cut, views
from reshard._torch.tensors.origins import Computes, inputs_of
from reshard._torch.tensors.tracing import ELSEWHERE, Alone, Communicates, StandIn, cuts_of, stand_in
from reshard._torch.tensors.values import bytes_of

from ._export import Export
from ._settings import GATHER_INSTEAD, check_plain

NUMBERS = re.compile(r"\d+")


class Result(NamedTuple):
    """One of the checkpoint's tensors, which is only moved."""

    #: The task for which Bridge has yielded it, and all whose tensors it is made of, on any rank.
    task: int | None
    inputs: set[int]
    shape: torch.Size
    dtype: torch.dtype
    #: This rank's part in it, by task.
    cuts: Sequence[tuple[int, Cut]]


class Recording:
    """Every tensor goes through Bridge's own code, as a stand-in, since a hook may single out any of them.

    Attributes:
        results: By name.
        computed: The tasks that Bridge must run at each publish.
        made: The names that it then yields, or some of them.
    """

    def __init__(self, export: Export) -> None:
        self.export = export
        self.results: dict[str, Result] = {}
        self.made: set[str] = set()
        #: Why tasks can't be followed.
        self._reasons: dict[int, str] = {}
        for at in export.own:
            check_plain(export.tasks[at].global_param_name, export.tasks[at].param_weight)
        live = (it for chunk in export.chunks for it in itertools.chain(chunk.parameters(), chunk.buffers()))
        alone, left = Alone(live), iter(export.own)
        while not self._trace(left, alone):
            pass
        self._settle()
        if self.computed or self.made:
            self._try_computing()

    def samples(self) -> list[int]:
        """Tasks that between them have each way in which any of this rank's tensors is converted."""
        if self.export.others_code():
            # It may treat the values of any one tensor otherwise than its stand-in.
            return sorted(set().union(*(it.inputs for it in self.results.values())))
        found: dict[Hashable, set[int]] = {}
        for name, it in self.results.items():
            if it.cuts:
                task = self.export.tasks[it.cuts[0][0]]
                flags = tuple(_flags(task.param_weight).items())
                way = NUMBERS.sub("", name), type(task.mapping), flags, it.dtype, *(id(c) for _, c in it.cuts)
                found.setdefault(way, it.inputs)
        return sorted(set().union(*found.values()))

    def check(self, samples: Sequence[int]) -> None:
        """Have Bridge gather and export random bits for these tasks. It is a collective call."""
        chosen, moved = set(samples), {it.task for it in self.results.values()} - {None}
        missing = {name for name, it in self.results.items() if it.inputs <= chosen}
        wrong, probe = [], functools.lru_cache(1)(self._probe)
        # Other ranks are in Bridge's collectives, so nothing is raised until they have ended.
        for name, gathered in self.export.run(samples, probe, across_stages=True):
            missing.discard(name)
            if name not in self.results:
                wrong += [name] if self.export.current in moved else []
            elif not _agrees(self.results[name], gathered, probe):
                wrong.append(name)
        if wrong or missing:
            raise InvalidArgument(
                f"tensor {min(wrong or missing)!r} of Bridge's gathered export isn't as it was recorded, so "
                f"its conversion does something that can't be followed; {GATHER_INSTEAD}"
            )

    def _trace(self, left: Iterator[int], alone: Alone) -> bool:
        """Go on with the tasks that are left, and say whether all are done. One that computes stops it."""
        export = self.export
        try:
            with self._refusing(), alone:
                for name, tensor in export.run(left, self._stand_in, across_stages=False):
                    self._note(name, tensor)
        except Computes as reason:
            if export.current is None:
                raise InvalidArgument(
                    f"Bridge's export can't be followed: {reason}; {GATHER_INSTEAD}"
                ) from None
            self._reasons[export.current] = str(reason)
            return False
        return True

    def _stand_in(self, at: int) -> torch.Tensor:
        real = self.export.tasks[at].param_weight
        vars(made := stand_in(at, real.shape, real.dtype)).update(_flags(real))
        return made

    def _note(self, name: str, tensor: torch.Tensor) -> None:
        if not isinstance(tensor, StandIn):
            self.made.add(name)
            if self.export.current is not None:
                self._reasons[self.export.current] = f"it adds tensor {name!r}"
            return
        numbers = inputs_of(origins := tensor.origins)
        shapes = {at: tuple(self.export.tasks[at].param_weight.shape) for at in numbers if at < ELSEWHERE}
        cuts = cuts_of(origins, shapes) if shapes else ()
        inputs = {it % ELSEWHERE for it in numbers}
        if name in self.results:
            raise InvalidArgument(f"Bridge exports tensor {name!r} twice")
        self.results[name] = Result(self.export.current, inputs, tensor.shape, tensor.dtype, cuts)

    def _settle(self) -> None:
        """A task is computed as a whole. So is one that no result shows, which a hook may have kept."""
        shown = set().union(*(it.inputs for it in self.results.values()))
        computed = self._reasons.keys() | (set(self.export.own) - shown)
        while dropped := [
            name
            for name, it in self.results.items()
            if it.task in computed or not computed.isdisjoint(it.inputs)
        ]:
            self.made.update(dropped)
            computed.update(*(self.results.pop(name).inputs for name in dropped))
        self.computed = sorted(computed)

    def _try_computing(self) -> None:
        with self._refusing(), Alone():
            names = {name for name, _ in self.export.run(self.computed, self._probe, across_stages=False)}
        if strays := (self.made - names) | (names & self.results.keys()):
            raise InvalidArgument(
                f"Bridge computes tensor {min(strays)!r} from others that it only moves; {GATHER_INSTEAD}"
            )
        # Bridge leaves some tensors out, such as the copy of the embedding on an MTP layer's stage.
        self.computed = self.computed if names else []

    @contextlib.contextmanager
    def _refusing(self) -> Iterator[None]:
        try:
            yield
        except (Computes, InvalidArgument):
            raise
        except Exception as error:
            at = self.export.current
            what = "the model" if at is None else f"parameter {self.export.tasks[at].global_param_name!r}"
            why = f"{type(error).__name__}: {error}"
            if isinstance(error, Communicates):
                later = (it for task, it in self._reasons.items() if at is not None and task >= at)
                why = ", and ".join([*itertools.islice(later, 1), str(error)])
            raise InvalidArgument(
                f"Bridge's conversion of {what} can't be done without other ranks' values, or can't be "
                f"followed ({why}); {GATHER_INSTEAD}"
            ) from error

    def _probe(self, at: int) -> torch.Tensor:
        """Finite random bits, which differ for each shard. A model's own zeros and ones would hide a swap."""
        task = self.export.tasks[at]
        real, device = task.param_weight, torch.accelerator.current_accelerator(check_available=True)
        seed = zlib.crc32(repr((at, task.mapping.tp_rank, task.mapping.ep_rank)).encode())
        random = torch.Generator(device).manual_seed(seed)
        size = math.prod(real.shape) * real.dtype.itemsize
        top = 2 if real.dtype == torch.bool else 256
        bits = torch.randint(top, (size,), generator=random, dtype=torch.uint8, device=device)
        probe = bits.view(real.dtype).view(real.shape)
        probe = probe.nan_to_num_() if probe.is_floating_point() else probe
        if isinstance(real, torch.nn.Parameter):
            probe = torch.nn.Parameter(probe, real.requires_grad)
        vars(probe).update(vars(real))
        return probe


def _flags(tensor: torch.Tensor) -> dict[str, Any]:
    """What Megatron has noted on a parameter about how it is sharded."""
    return {key: it for key, it in vars(tensor).items() if isinstance(it, bool | int | str)}


def _agrees(result: Result, gathered: torch.Tensor, probe: Any) -> bool:
    if (gathered.shape, gathered.dtype) != (result.shape, result.dtype):
        return False
    for at, cut in result.cuts:
        for box, view in zip(cut.boxes, views(probe(at).detach(), cut), strict=True):
            place = tuple(
                slice(start, start + size) for start, size in zip(box.offset, box.size, strict=True)
            )
            if not torch.equal(bytes_of(view), bytes_of(gathered[place].to(view.device))):
                return False
    return True
