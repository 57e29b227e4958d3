"""What a module or a state dict holds on this rank."""

from __future__ import annotations

import math
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed.tensor import DTensor
from torch.distributed.tensor._dtensor_spec import DTensorSpec

from reshard import InvalidArgument

from ._boxes import Box, Cut, cut_of


@dataclass(frozen=True)
class Part:
    """A state dict value for code that shards by hand: `tensor` starts at `offset` in a whole of `shape`."""

    tensor: torch.Tensor
    offset: Sequence[int]
    shape: Sequence[int]


StateDict: TypeAlias = Mapping[str, torch.Tensor | Part | Sequence[Part]]
State: TypeAlias = torch.nn.Module | StateDict | Callable[[], torch.nn.Module | StateDict]
#: How a local tensor lies in the whole: as a DTensor's, at (offset, shape), or as all of it.
_Place: TypeAlias = DTensorSpec | tuple[tuple[int, ...], tuple[int, ...]] | None


class Local(NamedTuple):
    """One of this rank's tensors, by its position in a `Scan`."""

    position: int
    cut: Cut


class Entry(NamedTuple):
    """What this rank holds under one name."""

    locals: tuple[Local, ...]
    #: Equal for tied weights.
    memory: Hashable


class Scan:
    """One look at a source or target. It is taken on every call, so it does little for each tensor."""

    def __init__(self, state: State) -> None:
        self.tensors: list[torch.Tensor] = []
        #: Equal for two scans only if every tensor is the same memory, cut the same way.
        self.fingerprint: list[
            tuple[str, _Place, int, torch.Size, tuple[int, ...], torch.dtype, torch.device]
        ] = []
        state_dict = _state_dict(state)
        with torch.no_grad():
            for name, value in state_dict.items():
                if isinstance(value, DTensor):
                    self._add(name, value.to_local(), value._spec)
                elif isinstance(value, torch.Tensor):
                    self._add(name, value, None)
                else:
                    for part in _parts(name, value):
                        self._add(name, part.tensor, (tuple(part.offset), tuple(part.shape)))

    def _add(self, name: str, tensor: torch.Tensor, place: _Place) -> None:
        if type(tensor) is AsyncCollectiveTensor:
            tensor = tensor.wait()
        try:
            address, strides = tensor.data_ptr(), tensor.stride()
        except RuntimeError as error:
            raise InvalidArgument(f"tensor {name!r} is not a dense tensor with memory: {error}") from error
        self.tensors.append(tensor)
        self.fingerprint.append((name, place, address, tensor.shape, strides, tensor.dtype, tensor.device))

    def entries(self) -> dict[str, Entry]:
        """Checks every tensor and works out its boxes. A DTensor on a mesh of other ranks has no locals."""
        found: dict[str, list[Local]] = {}
        for position, (name, place, *_) in enumerate(self.fingerprint):
            with _about(name):
                if not isinstance(name, str):
                    raise InvalidArgument("its key is not a string")
                locals_ = found.setdefault(name, [])
                if cut := _cut(self.tensors[position], place):
                    _check_memory(self.tensors[position])
                    locals_.append(Local(position, cut))
        return {
            name: Entry(tuple(locals_), tuple(map(self._memory, locals_)) or name)
            for name, locals_ in found.items()
        }

    def _memory(self, local: Local) -> Hashable:
        tensor = self.tensors[local.position]
        # Empty tensors have no address to tell them apart.
        address = tensor.data_ptr() if tensor.numel() else tensor.untyped_storage()._cdata
        return (tensor.device, address, tensor.stride(), tensor.dtype, local.cut)


def _state_dict(state: State) -> Mapping[str, object]:
    found = state() if callable(state) and not isinstance(state, torch.nn.Module | Mapping) else state
    if isinstance(found, torch.nn.Module):
        # Detaching a DTensor costs more than all the rest of a scan.
        return found.state_dict(keep_vars=True)
    if isinstance(found, Mapping):
        return found
    raise InvalidArgument(
        f"expected a module, a state dict or a function that returns one, not {type(found).__name__}"
    )


def _parts(name: str, value: object) -> Sequence[Part]:
    parts: Sequence[Any] = value if isinstance(value, list | tuple) else [value]
    for part in parts:
        if not isinstance(part, Part):
            raise InvalidArgument(
                f"{name!r} is of type {type(value).__name__}, not a tensor or Part; leave it out of the "
                "state dict, or save it with reshard.torch.CheckpointWriter"
            )
        if not isinstance(part.tensor, torch.Tensor) or isinstance(part.tensor, DTensor):
            raise InvalidArgument(
                f"a Part of {name!r} must hold a plain tensor, not {type(part.tensor).__name__}"
            )
        if not (isinstance(part.offset, Sequence) and isinstance(part.shape, Sequence)):
            raise InvalidArgument(f"the offset and shape of a Part of {name!r} must be sequences of integers")
    return parts


def _cut(tensor: torch.Tensor, place: _Place) -> Cut | None:
    size, origin = tuple(tensor.shape), (0,) * tensor.ndim
    if not isinstance(place, DTensorSpec):
        offset, shape = place or (origin, size)
        return Cut(shape, size, (Box(offset, origin, size),) if math.prod(size) else ())
    cut = cut_of(place)
    if cut is None or cut.local_shape == size:
        return cut
    if not cut.boxes and not tensor.numel() and tensor.ndim == len(cut.shape):
        return cut._replace(local_shape=size)
    raise InvalidArgument(
        f"its local shape is {size}, but placements {place.placements} give this rank {cut.local_shape} of "
        f"{cut.shape}; with uneven shards, DTensor.from_local needs shape= and stride="
    )


def _check_memory(tensor: torch.Tensor) -> None:
    if tensor.is_meta:
        raise InvalidArgument("it is on the meta device and has no memory")
    if type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__:
        raise InvalidArgument(
            f"it is a {type(tensor).__name__}, whose memory is not its values; pass plain tensors"
        )
    if tensor.numel() and not tensor.untyped_storage().nbytes():
        raise InvalidArgument(
            "its storage has been freed, as offloading does; load it again before this call"
        )


@contextmanager
def _about(name: str) -> Iterator[None]:
    try:
        yield
    except InvalidArgument as error:
        raise InvalidArgument(f"tensor {name!r}: {error}") from None
