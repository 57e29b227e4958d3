"""Makes a map, and trusts it only once it has equalled the engine's own load."""

from __future__ import annotations

import logging
import os
import weakref
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, TypeAlias

import torch

import reshard
from reshard import Shard
from reshard._collector import uncollected
from reshard._torch.device.workspace import is_switched_on, workspace_on
from reshard._torch.tensors.dtypes import dtype_of

from .attributes import lessons_of
from .caches import Caches
from .code import LoadCode
from .map import Diverged, Map, Values, listed
from .noise import Noise, nbytes
from .reachable import digests, numbers, reachable
from .shards import by_tensor, fill
from .tape import Tape, Unfollowable

#: Runs the engine's whole update on this thread. Its argument gives a whole host tensor for a name.
Load: TypeAlias = Callable[[Callable[[str], torch.Tensor]], None]

#: A loader may decide by the values of tensors up to this size, such as scales. Those then all get one
#: value, since it may only ask whether they are equal. If it still decides otherwise, they are fixed.
FIXED_BYTES = 1 << 16
#: That one value.
EVEN_NOISE = 1.2109375
#: With `0`, each update runs the engine's own load.
SWITCH = "RESHARD_MAPS"


def may_learn(model: torch.nn.Module) -> bool:
    """It is false for good once a map of this model has failed, in its check or in an update."""
    return os.environ.get(SWITCH) != "0" and lessons_of(model).failure is None


def learn(
    model: torch.nn.Module,
    info: reshard.Info,
    buffers: Sequence[Shard],
    load: Load,
    code: LoadCode,
    caches: Caches,
    restore: Callable[[], None],
    log: logging.Logger,
    *,
    of_all_ranks: Callable[[Any], list[Any]],
    in_place: bool,
    ahead: reshard.Held | None = None,
    scratch: Callable[[], Iterable[torch.Tensor]] = tuple,
) -> Map | None:
    """For a pause, in which all ranks have just loaded a version from their buffers. They end with it too.

    It records a load of noise, writes the version through the map, and compares all that the model can
    reach with what it had before. If any rank fails, all call `restore` and return None.

    Args:
        code: It has noted the load of that version.
        in_place: Whether the model is in host memory. A GPU's is patched only if that is switched on.
        ahead: For a model that has no weights, a version that is yet to come. A second noise takes its place,
            so the buffers stay untouched, and the model ends with no weights.
        scratch: It gives the views that `load` itself keeps, whose memory the engine may have dropped.
    """

    device = next(model.parameters(), torch.empty(0)).device
    workspace = workspace_on(device, sum(it.array.nbytes for it in buffers)) if is_switched_on() else None
    in_place |= workspace is not None

    def attempt(values: Values, release: Callable[[], None]) -> tuple[Map | None, str | None]:
        def make(even: Collection[str], fixed: Collection[str]) -> Map:
            release()
            old = weakref.WeakValueDictionary({id(it.tensor): it.tensor for it in reachable(model)})
            tape = _recorded(info, values, load, even, fixed)
            made = Map(tape, model, old, info, buffers, values, fixed, in_place=in_place, workspace=workspace)
            made.check_reach(tape, scratch())
            return made

        return _checked(model, code, info, make, restore if ahead is None else lambda: None, of_all_ranks)

    with caches.dropped():
        if ahead is not None:
            made, reason = _learn_ahead(ahead, load, code, attempt, of_all_ranks)
        else:
            given = by_tensor(info, buffers)
            made, reason = attempt(lambda name: given.get(name, ()), lambda: None)
    if made is not None:
        made.renewed.settle()
        _describe(made, log)
    elif ahead is not None:
        log.info(
            "reshard takes the first version through buffers, since the engine's load needs that: %s", reason
        )
    else:
        lessons_of(model).failure = reason
        log.warning(_FALLS_BACK, reason)
    return made


def _learn_ahead(
    held: reshard.Held,
    load: Load,
    code: LoadCode,
    attempt: Callable[[Values, Callable[[], None]], tuple[Map | None, str | None]],
    of_all_ranks: Callable[[Any], list[Any]],
) -> tuple[Map | None, str | None]:
    """Only the tensors that prove to be fixed are read, and it then learns again with those."""
    real: dict[str, torch.Tensor] = {}
    for _ in range(2):
        noise, reason = Noise(held.info, is_second=True, real=real), None
        try:
            if real:
                held.read([Shard(name, it) for name, it in real.items()])
        except reshard.Error as error:
            reason = str(error)
        if not any(reasons := of_all_ranks(reason)):
            try:
                with torch.no_grad(), code.noted():
                    load(noise.tensor)
            except Exception as error:
                reason = repr(error)
            reasons = of_all_ranks(reason)
        if any(reasons):
            return None, next(filter(None, reasons))
        made, reason = attempt(noise.shards, noise.release)
        if made is None or not (unreal := set().union(*of_all_ranks(made.fixed)) - real.keys()):
            return made, reason
        for it in map(held.info.tensors.__getitem__, unreal):
            real[it.name] = torch.empty(it.shape, dtype=dtype_of(it), device="cpu")
    return None, str(Diverged(unreal))


def _checked(
    model: torch.nn.Module,
    code: LoadCode,
    info: reshard.Info,
    make: Callable[[Collection[str], Collection[str]], Map],
    restore: Callable[[], None],
    of_all_ranks: Callable[[Any], list[Any]],
) -> tuple[Map | None, str | None]:
    """A map that gives the model all that it has now on every rank, or else why there is none."""
    (own, reason), even, fixed = _reference(model, code), set[str](), set[str]()
    if reasons := list(filter(None, of_all_ranks(reason))):
        return None, reasons[0]
    for _ in range(3):
        made, reason, is_final = None, None, False
        try:
            with uncollected():
                made = make(even, fixed)
            made.write()
            found = _state(model)
            if wrong := [path for path, it in own.items() if found.get(path) != it]:
                raise Unfollowable(f"a replay of it gives other values in {listed(wrong)}")
        except Diverged as error:
            fixed |= even & set(error.names)
            even |= set(error.names)
            reason, is_final = str(error), any(nbytes(info.tensors[it]) > FIXED_BYTES for it in even)
        except Exception as error:
            # An engine's code may raise anything for values that no model would have.
            reason, is_final = str(error) if isinstance(error, Unfollowable) else repr(error), True
        outcomes = of_all_ranks((reason, is_final))
        if not (reasons := [it for it, _ in outcomes if it]):
            return made, None
        if any(is_final for _, is_final in outcomes):
            break
    restore()
    return None, reason or reasons[0]


def _reference(model: torch.nn.Module, code: LoadCode) -> tuple[dict[str, object], str | None]:
    """The state after the engine's own load, and why no map could be checked against that, if so."""
    if code.foreign:
        return {}, f"it runs the code of {listed(code.foreign)}, which may keep state outside the model"
    if failure := lessons_of(model).failure:
        return {}, failure
    try:
        return _state(model), None
    except Exception as error:
        # A subclass of tensor may refuse any operation.
        return {}, f"its tensors can't be summed: {error!r}"


def _state(model: torch.nn.Module) -> dict[str, object]:
    """A number that each load changes may be what tells a forward pass that its cache is old."""
    return {**numbers(model), **digests(reachable(model))}


def _recorded(
    info: reshard.Info, values: Values, load: Load, even: Collection[str], fixed: Collection[str]
) -> Tape:
    tape, noise = Tape(), Noise(info)

    def tensor(name: str) -> torch.Tensor:
        name = info.tensors[name].alias_of or name
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
            made = noise.tensor(name)
            if name in fixed:
                fill([Shard(name, made := made.clone())], values(name))
            elif name in even:
                made = torch.full_like(made, EVEN_NOISE)
            return tape.source(name, made)

    with torch.no_grad(), tape:
        load(tensor)
    if tape.failure:
        raise Unfollowable(tape.failure)
    return tape


def _describe(made: Map, log: logging.Logger) -> None:
    if not made.is_in_place:
        log.info("reshard copies only the tensors that change from its buffers, and runs no loader")
    elif made.buffered:
        log.info(
            "reshard patches the engine's weights in place. It keeps buffers for %s, which the engine casts, "
            "computes with or shuffles",
            listed(made.buffered),
        )
    else:
        log.info("reshard patches all of the engine's weights in place")


_FALLS_BACK = "reshard keeps a second copy of the weights, and runs the engine's own load in each update: %s"
