"""Makes a map, and trusts it only once it has equalled the engine's own load."""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Collection, Sequence
from typing import Any, TypeAlias

import numpy as np
import torch
from numpy.typing import NDArray

import reshard
from reshard import Shard
from reshard._collector import uncollected
from reshard._torch.tensors.dtypes import dtype_of

from .attributes import lessons_of
from .map import Diverged, Map, listed
from .reachable import digests, numbers, reachable
from .shards import by_tensor, fill
from .tape import Tape, Unfollowable

#: Runs the engine's whole update on this thread. Its argument gives a whole host tensor for a name.
Load: TypeAlias = Callable[[Callable[[str], torch.Tensor]], None]

#: A loader may decide by the values of tensors up to this size, such as scales. Those then all get one
#: value, since it may only ask whether they are equal. If it still decides otherwise, they are fixed.
FIXED_BYTES = 1 << 16
#: The noise repeats after so many elements, and each tensor starts at one of `STARTS` places in it.
PERIOD, STARTS = 65521, 61
#: That one value.
EVEN_NOISE = 1.2109375


def learn(
    model: torch.nn.Module,
    info: reshard.Info,
    buffers: Sequence[Shard],
    load: Load,
    restore: Callable[[], None],
    log: logging.Logger,
    *,
    of_all_ranks: Callable[[Any], list[Any]],
    in_place: bool,
) -> Map | None:
    """For a pause, in which all ranks have just loaded a version from their buffers. They end with it too.

    It records a load of noise, writes the version through the map, and compares all that the model can
    reach with what it had before. If any rank fails, all call `restore` and return None.

    Args:
        in_place: Whether a reader can patch the model's own memory.
    """
    (own, reason), even, fixed = _reference(model), set[str](), set[str]()
    if reasons := list(filter(None, of_all_ranks(reason))):
        log.warning(_FALLS_BACK, reasons[0])
        return None
    for _ in range(3):
        made, reason, is_final = None, None, False
        try:
            with uncollected():
                made = Map(
                    _recorded(info, buffers, load, even, fixed),
                    model,
                    info,
                    buffers,
                    fixed,
                    in_place=in_place,
                )
            made.write()
            found = _state(model)
            if wrong := [path for path, it in own.items() if found.get(path) != it]:
                raise Unfollowable(f"a replay of it gives other values in {listed(wrong)}")
        except Diverged as error:
            fixed |= even & set(error.names)
            even |= set(error.names)
            reason, is_final = str(error), any(_nbytes(info.tensors[it]) > FIXED_BYTES for it in even)
        except Exception as error:
            # An engine's code may raise anything for values that no model would have.
            reason, is_final = str(error) if isinstance(error, Unfollowable) else repr(error), True
        outcomes = of_all_ranks((reason, is_final))
        if not (reasons := [it for it, _ in outcomes if it]):
            assert made is not None
            _describe(made, log)
            return made
        if any(is_final for _, is_final in outcomes):
            break
    log.warning(_FALLS_BACK, reason or reasons[0])
    restore()
    return None


def _reference(model: torch.nn.Module) -> tuple[dict[str, object], str | None]:
    """The state after the engine's own load, and why no map could be checked against that, if so."""
    if reset := lessons_of(model).reset:
        return {}, f"it resets {listed(reset)}, which the engine makes as it serves"
    try:
        return _state(model), None
    except Exception as error:
        # A subclass of tensor may refuse any operation.
        return {}, f"its tensors can't be summed: {error!r}"


def _state(model: torch.nn.Module) -> dict[str, object]:
    """A number that each load changes may be what tells a forward pass that its cache is old."""
    return {**numbers(model), **digests(reachable(model))}


def _recorded(
    info: reshard.Info, buffers: Sequence[Shard], load: Load, even: Collection[str], fixed: Collection[str]
) -> Tape:
    tape, noise, real = Tape(), _Noise(info), by_tensor(info, buffers if fixed else ())

    def tensor(name: str) -> torch.Tensor:
        it = info.tensors[name]
        it = info.tensors[it.alias_of] if it.alias_of else it
        with torch._C.DisableTorchFunction(), torch._C._DisableTorchDispatch():
            made = noise.like(it)
            if it.name in fixed:
                fill([Shard(it.name, made := made.clone())], real[it.name])
            elif it.name in even:
                made = torch.full_like(made, EVEN_NOISE)
            return tape.source(it.name, made)

    with torch.no_grad(), tape:
        load(tensor)
    if tape.failure:
        raise Unfollowable(tape.failure)
    return tape


class _Noise:
    """Values that any tensor could have. All tensors of a dtype share the memory that the largest needs."""

    def __init__(self, info: reshard.Info) -> None:
        counts: dict[torch.dtype, int] = {}
        for it in info.tensors.values():
            counts[dtype_of(it)] = max(counts.get(dtype_of(it), 0), math.prod(it.shape))
        self._pools = {dtype: _pool(dtype, count + 64 * STARTS) for dtype, count in counts.items()}
        self._given = 0

    def like(self, tensor: reshard.TensorInfo) -> torch.Tensor:
        """It has a storage of its own."""
        dtype, self._given = dtype_of(tensor), self._given + 1
        if 0 in tensor.shape:
            return torch.empty(tensor.shape, dtype=dtype, device="cpu")
        own = self._pools[dtype][64 * (self._given % STARTS) * dtype.itemsize :][: _nbytes(tensor)]
        return torch.frombuffer(own, dtype=dtype).view(tensor.shape)


def _pool(dtype: torch.dtype, count: int) -> NDArray[np.uint8]:
    """Numbers from a half to one and a half, which as integers are 0 or 1."""
    numbers = torch.rand(PERIOD, generator=torch.Generator("cpu").manual_seed(0), device="cpu") + 0.5
    return np.tile(numbers.to(dtype).view(torch.uint8).numpy(), -(-count // PERIOD))


def _nbytes(tensor: reshard.TensorInfo) -> int:
    return math.prod(tensor.shape) * dtype_of(tensor).itemsize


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
