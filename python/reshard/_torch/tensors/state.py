"""What a module or a state dict holds on this rank."""

from __future__ import annotations

import hashlib
import inspect
import math
from collections import OrderedDict
from collections.abc import Callable, Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from operator import is_
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed._shard.sharded_tensor.api import ShardedTensor
from torch.distributed.tensor import DTensor
from torch.distributed.tensor._dtensor_spec import DTensorSpec

from reshard import InvalidArgument, _native
from reshard._torch.peft.adapters import Adapters

from .boxes import Box, Cut, cut_of, views, whole_cut
from .modules import plain_state_dict, state_dict_of
from .values import backing, identity, is_direct, is_packed, is_wrapper

if TYPE_CHECKING:
    from reshard._torch.peft.lora import Merge

#: It stands between the key of a quantised tensor, its format, and the name of one of its parts.
PART_SEPARATOR = "::"
#: How many hexadecimal digits tell one quantised format from another.
FORMAT_DIGITS = 8
#: Most tensors are of these classes, and need no closer look.
PLAIN_CLASSES = (torch.Tensor, torch.nn.Parameter)


@dataclass(frozen=True)
class Part:
    """A state dict value for code that shards by hand: `tensor` starts at `offset` in a whole of `shape`."""

    tensor: torch.Tensor
    offset: Sequence[int]
    shape: Sequence[int]


StateDict: TypeAlias = Mapping[str, torch.Tensor | Part | Sequence[Part]]
State: TypeAlias = torch.nn.Module | StateDict | Callable[[], torch.nn.Module | StateDict]
#: A publisher also takes a function that yields the items of a state dict.
Source: TypeAlias = State | Callable[[], Iterable[tuple[str, torch.Tensor | Part | Sequence[Part]]]]
#: It looks at a state dict, which is that of the module if one is given.
Scanner: TypeAlias = Callable[[Mapping[str, Any], torch.nn.Module | None], "Scan"]
Found: TypeAlias = torch.nn.Module | Mapping[str, Any]
#: How a local tensor lies in the whole: as a DTensor's, at (offset, shape), or as all of it.
_Place: TypeAlias = DTensorSpec | tuple[tuple[int, ...], tuple[int, ...]] | None

_Fingerprint: TypeAlias = list[
    tuple[str, _Place, Hashable, torch.Size, tuple[int, ...], torch.dtype, torch.device | None]
]


class Chosen(dict[str, torch.Tensor]):
    """A source that is only some of a module's tensors, under the module's keys."""

    def __init__(self, module: torch.nn.Module, tensors: Mapping[str, torch.Tensor]) -> None:
        super().__init__(tensors)
        self.module = module


class Local(NamedTuple):
    """One of this rank's tensors, by its position in a `Scan`."""

    position: int
    cut: Cut


class Entry(NamedTuple):
    """What this rank holds under one name."""

    locals: tuple[Local, ...]
    #: Equal for tied weights.
    memory: Hashable

    def transposed_memory(self) -> Hashable:
        """The `memory` of its transpose, if it is one whole matrix. PEFT ties a head's LoRA in that way."""
        match self.memory:
            case ((device, address, (rows, columns), dtype, Cut() as cut),) if cut == whole_cut(cut.shape):
                return ((device, address, (columns, rows), dtype, whole_cut(cut.shape[::-1])),)
        return None


class Origin(NamedTuple):
    """One of a model's tensors, from which one of its checkpoint's is made."""

    key: str
    #: Whether the two are the same but for their names.
    is_whole: bool = True
    #: Whether the model ties it to another, or has it as its head.
    is_shared: bool = False
    #: If it is a stack of experts, whether its last axis is their inputs.
    has_inputs_last: bool = True


class _Glance(NamedTuple):
    """What a state dict has, taken without asking any tensor."""

    names: list[str]
    #: It is empty if all tensors are whole.
    places: list[_Place]
    given: list[torch.Tensor]
    tensors: list[torch.Tensor]

    @staticmethod
    def at(state_dict: Mapping[str, Any]) -> _Glance | None:
        """It is None for a mapping that may make its values anew each time that it is asked."""
        if type(state_dict) not in (dict, OrderedDict, Chosen):
            return None
        values = list(state_dict.values())
        if set(map(type, values)).issubset(PLAIN_CLASSES):
            return _Glance(list(state_dict), [], values, values.copy())
        names, places, given, tensors = glance = _Glance([], [], [], [])
        for name, value in state_dict.items():
            if isinstance(value, torch.Tensor):
                is_sharded = type(value) is DTensor
                names.append(name)
                places.append(value._spec if is_sharded else None)  # type: ignore[attr-defined]
                given.append(value)
                tensors.append(value._local_tensor if is_sharded else value)  # type: ignore[attr-defined]
                continue
            for part in _parts(name, value):
                names.append(name)
                places.append((tuple(part.offset), tuple(part.shape)))
                given.append(part.tensor)
                tensors.append(part.tensor)
        return glance


class LastScan:
    """Spares a scan its look at each tensor, if none has changed. It keeps no tensor alive."""

    def __init__(self) -> None:
        self._marks = _native.Marks([])
        self._known: tuple[list[str], list[_Place], _Fingerprint] | None = None

    def recall(self, glance: _Glance) -> _Fingerprint | None:
        if self._known and self._known[:2] == glance[:2] and self._marks.fit(glance.tensors):
            return self._known[2]
        self._marks, self._known = _native.Marks(glance.tensors), None
        return None

    def note(self, glance: _Glance, scan: Scan) -> None:
        """Take the scan that followed `recall`, unless another thread has changed a tensor meanwhile."""
        is_same = len(scan.tensors) == len(glance.tensors) and all(map(is_, scan.tensors, glance.tensors))
        if scan.all_direct and is_same and self._marks.fit(scan.tensors):
            self._known = glance.names, glance.places, scan.fingerprint


class Scan:
    """One look at a source or target. It is taken on every call, so it does little for each tensor."""

    def __init__(
        self,
        state_dict: Mapping[str, Any],
        module: torch.nn.Module | None = None,
        last: LastScan | None = None,
    ) -> None:
        #: The module that the keys are those of, if it is known.
        self.module = module
        #: The module that the caller gave, even under other names. It is None if its adapters are merged in.
        self.live = module
        #: The module whose state dict has the keys that `key` gives, whatever the entries are called.
        self.keyed_by = module
        #: Whether every tensor's memory is its values.
        self.all_direct = True
        #: The active adapters, where they decide which tensors the names stand for.
        self.adapters: tuple[str, ...] = ()
        self.tensors: list[torch.Tensor] = []
        #: The positions of the tensors that are published with the values from `compute`, not their own.
        self.computed: Collection[int] = ()
        #: What computes those.
        self.merge: Merge | None = None
        #: The tensors as they were given. Of a DTensor or a quantised one, `tensors` has what is inside.
        self.given: list[torch.Tensor] = []
        #: Equal for two scans only if every tensor is the same memory, cut the same way.
        self.fingerprint: _Fingerprint = []
        glance = None if last is None else _Glance.at(state_dict)
        if last is None or glance is None:
            self._look(state_dict)
        elif (fingerprint := last.recall(glance)) is not None:
            self.given, self.tensors, self.fingerprint = glance.given, glance.tensors, fingerprint
        else:
            self._look(state_dict)
            last.note(glance, self)

    def _look(self, state_dict: Mapping[str, Any]) -> None:
        for name, value in state_dict.items():
            if type(value) in PLAIN_CLASSES:
                self.given.append(value)
                self._add(name, value, None)
            elif isinstance(value, DTensor):
                self.given.append(value)
                self._add(name, value._local_tensor, value._spec)
            elif isinstance(value, torch.Tensor):
                self.given.append(value)
                self._add_subclass(name, value)
            else:
                for part in _parts(name, value):
                    self.given.append(part.tensor)
                    self._add(name, part.tensor, (tuple(part.offset), tuple(part.shape)))

    def key(self, position: int) -> str:
        """What `keyed_by` calls the tensor that this one is, or is made from."""
        return self.fingerprint[position][0]

    def with_gradients(self) -> set[int]:
        """The positions of the tensors that require a gradient. A DTensor's shard doesn't say so itself."""
        shards = {id(it._local_tensor) for it in self.given if isinstance(it, DTensor) and it.requires_grad}
        return {at for at, it in enumerate(self.tensors) if it.requires_grad or id(it) in shards}

    def compute(self) -> Iterable[tuple[int, torch.Tensor]]:
        """The values for the positions in `computed`."""
        return ()

    def declared_ties(self) -> Mapping[str, str]:
        """For keys that a checkpoint may leave out, the tensor that loading takes their values from."""
        return {}

    def origins(self) -> Mapping[str, Sequence[Origin]]:
        """What this rank's part of each entry is made from, if the entries are a checkpoint's."""
        return {}

    def files(self, dtype: torch.dtype | None) -> dict[str, bytes | str]:
        """The files that belong with these tensors, if they are stored as `dtype`."""
        return Adapters(self.module).files()

    def settings(self) -> object:
        """It is quicker to take than the model's config files, and changes whenever they do."""
        return Adapters(self.module).switches() or None

    def lone_adapter(self) -> Any:
        """The config of the adapter that the names stand for, if they leave its base model out."""
        return None

    def base(self) -> Mapping[str, Sequence[Local]]:
        """This rank's tensors of that base model, by their names in its own checkpoint."""
        return {}

    def other_spellings(self, names: Collection[str]) -> list[dict[str, str]]:
        """Further names that loading would take for these."""
        return []

    def may_lack(self, names: Collection[str]) -> set[str]:
        """Those of the names that loading doesn't miss."""
        return set()

    def _add_subclass(self, name: str, tensor: Any) -> None:
        if isinstance(tensor, ShardedTensor):
            raise InvalidArgument(
                f"tensor {name!r} is a ShardedTensor; give FSDP a device_mesh, so that its sharded state "
                "dict has DTensors, or use its full state dict"
            )
        if torch.nn.parameter.is_lazy(tensor):
            raise InvalidArgument(f"tensor {name!r} is lazy, and has no shape yet; run a forward pass first")
        if not is_packed(tensor):
            self._add(name, tensor, None)
            return
        self.all_direct = False
        parts, context = tensor.__tensor_flatten__()
        # The parts mean the same only to a tensor with the same settings, so those are in their names.
        settings = hashlib.sha256(repr(_portable(context)).encode()).hexdigest()[:FORMAT_DIGITS]
        for part in parts:
            path = (name, f"{type(tensor).__name__}-{settings}", part)
            self._add_subclass(PART_SEPARATOR.join(path), getattr(tensor, part))

    def _add(self, name: str, tensor: torch.Tensor, place: _Place) -> None:
        address: Hashable
        dtype = tensor.dtype
        try:
            if (
                type(tensor) not in PLAIN_CLASSES
                or tensor.is_neg()
                or (dtype.is_complex and tensor.is_conj())
            ):
                tensor, address = self._locate(tensor)
            else:
                address = tensor.data_ptr()
            strides = tensor.stride()
        except RuntimeError as error:
            raise InvalidArgument(f"tensor {name!r} is not a dense tensor with memory: {error}") from error
        # A device object is slow to make and to compare.
        device = None if tensor.is_cpu else tensor.device
        self.tensors.append(tensor)
        self.fingerprint.append((name, place, address, tensor.shape, strides, dtype, device))

    def _locate(self, tensor: torch.Tensor) -> tuple[torch.Tensor, Hashable]:
        if type(tensor) is AsyncCollectiveTensor:
            tensor = tensor.wait()
        if is_direct(tensor):
            return tensor, tensor.data_ptr()
        self.all_direct = False
        return tensor, identity(tensor)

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
                    _check_gathered(name, self.tensors[position], place)
                    locals_.append(Local(position, cut))
        return {name: self.entry(name, locals_) for name, locals_ in found.items()}

    def entry(self, name: str, locals_: Sequence[Local]) -> Entry:
        return Entry(tuple(locals_), tuple(map(self._memory, locals_)) or name)

    def _memory(self, local: Local) -> Hashable:
        if local.position in self.computed:
            return local
        tensor = self.tensors[local.position]
        # Empty tensors have no address to tell them apart.
        address = self.fingerprint[local.position][2] if tensor.numel() else tensor.untyped_storage()._cdata
        return (tensor.device, address, tensor.stride(), tensor.dtype, local.cut)


class PlainScanner:
    """The `Scanner` that keeps a state dict's own names."""

    def __init__(self) -> None:
        self._last = LastScan()

    def __call__(self, state_dict: Mapping[str, Any], module: torch.nn.Module | None) -> Scan:
        return Scan(state_dict, module, self._last)


def scan_of(found: Found, scanner: Scanner) -> Scan:
    if not isinstance(found, torch.nn.Module):
        return scanner(found, found.module if isinstance(found, Chosen) else None)
    return scanner(plain_state_dict(found) or state_dict_of(found), found)


def parts(tensor: torch.Tensor) -> list[Part]:
    """This rank's boxes of a DTensor, as views of its local tensor. A plain tensor is one box.

    It makes no collective call. A rank that has no element gets an empty list.
    """
    if not isinstance(tensor, torch.Tensor):
        raise InvalidArgument(f"parts() takes a tensor, not {type(tensor).__name__}")
    local, place = (tensor._local_tensor, tensor._spec) if isinstance(tensor, DTensor) else (tensor, None)
    local = (local.wait() if type(local) is AsyncCollectiveTensor else local).detach()
    if (cut := _cut(local, place)) is None:
        return []
    return [Part(it, box.offset, cut.shape) for box, it in zip(cut.boxes, views(local, cut), strict=True)]


def resolve(state: State) -> Found:
    """The module or the state dict that a target stands for at the moment."""
    found = resolve_source(state)
    if not isinstance(found, torch.nn.Module | Mapping):
        raise InvalidArgument(
            f"a target's function must return a module or a state dict, not {type(found).__name__}; "
            "wrap what it yields in dict()"
        )
    if _is_from_state_dict(found):
        raise InvalidArgument(
            "the target's function returns what state_dict() returned, and filling that would skip the "
            "module's load hooks; pass the module itself, or the method model.state_dict without calling it"
        )
    return found


def resolve_source(source: Source) -> Found | Iterable[Any]:
    """What a source stands for at the moment: a module, a state dict, or its items."""
    owner = getattr(source, "__self__", None) if inspect.ismethod(source) else None
    # Given `model.state_dict`, the model itself can be loaded.
    if isinstance(owner, torch.nn.Module) and source == owner.state_dict:
        return owner
    if isinstance(source, torch.nn.Module | Mapping):
        refuse_state_dict(source)
        return source
    if isinstance(source, Iterator):
        raise InvalidArgument("an iterator can be read only once; pass a function that returns a new one")
    found = source() if callable(source) else source
    is_items = callable(source) and isinstance(found, Iterable) and not isinstance(found, str | torch.Tensor)
    if is_items or isinstance(found, torch.nn.Module | Mapping):
        return found
    raise InvalidArgument(
        f"expected a module, a state dict or a function that returns one, not {type(found).__name__}"
    )


def refuse_state_dict(given: object) -> None:
    """Such a dict and its module go their own ways once the module is offloaded or moved."""
    if _is_from_state_dict(given):
        raise InvalidArgument(
            "what state_dict() returned could mean its own tensors, or those that the module has at each "
            "call; pass the module itself, or the method model.state_dict without calling it"
        )


def _is_from_state_dict(given: object) -> bool:
    return isinstance(given, Mapping) and hasattr(given, "_metadata")


def stem(name: str) -> str:
    """The state dict key of a quantised tensor's part. Any other name stays as it is."""
    return name.partition(PART_SEPARATOR)[0]


def _portable(context: object) -> object:
    """A wrapper's settings, without the device, which may differ between a trainer and a worker."""
    if isinstance(context, Mapping):
        return [(key, _portable(it)) for key, it in context.items()]
    if isinstance(context, list | tuple):
        return [_portable(it) for it in context]
    return None if isinstance(context, torch.device) else context


def _parts(name: str, value: object) -> Sequence[Part]:
    given: Sequence[Any] = value if isinstance(value, list | tuple) else [value]
    for part in given:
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
    return given


def _cut(tensor: torch.Tensor, place: _Place) -> Cut | None:
    size, origin = tuple(tensor.shape), (0,) * tensor.ndim
    if not isinstance(place, DTensorSpec):
        offset, shape = place or (origin, size)
        return Cut(shape, size, (Box(offset, origin, size),) if math.prod(size) else ())
    cut = cut_of(place, size)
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
        raise InvalidArgument(
            "it is on the meta device and has no memory. If device_map has offloaded it, accelerate keeps "
            "its values outside the model, where reshard can't reach them; load the model with every layer "
            "on a device that has room, or without device_map"
        )
    if tensor.is_quantized:
        raise InvalidArgument(
            "it has one of torch.ao's quantised dtypes; sync the float model, and quantise it on the worker"
        )
    if is_packed(tensor):
        raise InvalidArgument(
            f"it is a shard of a quantised {type(tensor).__name__}; pass the tensors inside it as Parts"
        )
    inner = backing(tensor) if is_wrapper(tensor) else (tensor,)
    if any(it.numel() and not it.untyped_storage().nbytes() for it in inner):
        raise InvalidArgument(
            "its storage has been freed, as offloading does; load it again before this call"
        )


def _check_gathered(name: str, tensor: torch.Tensor, place: _Place) -> None:
    if tensor.numel() or place is not None:
        return
    # Detaching a parameter drops DeepSpeed's attributes, which leaves only its name and shape to go by.
    detached = not isinstance(tensor, torch.nn.Parameter)
    if hasattr(tensor, "ds_id"):
        partitioned = math.prod(getattr(tensor, "ds_shape", (1,))) > 0
    else:
        partitioned = detached and tensor.shape == (0,) and name.rpartition(".")[2] == "weight"
    if partitioned:
        raise InvalidArgument(
            "it is an empty stand-in for values that are kept elsewhere, as under DeepSpeed's ZeRO-3; make "
            "every call, the constructor's too, inside deepspeed.zero.GatheredParameters (with "
            "modifier_rank=0 for a target), or pass each rank's partition as Parts"
        )


@contextmanager
def _about(name: str) -> Iterator[None]:
    try:
        yield
    except InvalidArgument as error:
        raise InvalidArgument(f"tensor {name!r}: {error}") from None
