"""How a checkpoint's items are kept in a version.

Tensors keep their flattened names, so a `Subscriber` or `reshard export` can read a checkpoint too.
Everything else is stored as byte tensors under `.dcp/`.
"""

from __future__ import annotations

import dataclasses
import io
import json
import pickle
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed.checkpoint import metadata as dcp
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner, TensorWriteData

from reshard import Error, Held, InvalidArgument, Shard, TensorInfo
from reshard._dtypes import FRAMEWORK_NAMES
from reshard._torch.device.devices import make_ready
from reshard._torch.device.mirrors import Mirrors
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.values import is_packed, is_wrapper, storages, values_of

from .strided import with_true_box

#: No item's own name may start with this.
RESERVED_PREFIX = ".dcp/"
#: Before the name of an item that isn't a tensor.
BYTES_PREFIX = ".dcp/bytes/"
#: Before a rank's number: JSON that says where flattened names were in the nested state dict.
PATHS_PREFIX = ".dcp/paths/"
#: Before the offset and name of a box that plain values can't stand for: what `torch.save` makes of it.
PICKLED_PREFIX = ".dcp/pickled/"
#: Before a rank's number: JSON with a `_PickledBox` for each such box.
BOXES_PREFIX = ".dcp/boxes/"
#: A pickle of the attributes that a planner has given the metadata, other than those paths.
PLANNERS_OWN = f"{PICKLED_PREFIX}metadata"
#: The attributes of the metadata that are a back end's to fill.
_OF_THE_STORAGE = ("state_dict_metadata", "storage_data", "storage_meta", "version")

_STORED_DTYPES = {getattr(torch, name) for name in FRAMEWORK_NAMES.values()}


class _PickledBox(NamedTuple):
    name: str
    dtype: str
    shape: Sequence[int]
    offset: Sequence[int]
    size: Sequence[int]


def to_shards(plan: SavePlan, planner: SavePlanner, rank: int) -> list[Shard]:
    """One shard in host memory for each item, and then those that describe this rank's items."""
    shards, boxes, state = [], [], state_of(planner)
    tensors = (it for it in state.values() if isinstance(it, torch.Tensor))
    # Any other planner may convert each item in one buffer.
    lasting = None if type(planner) is DefaultSavePlanner else set().union(*map(storages, tensors))
    for item in plan.items:
        name, data, form = item.index.fqn, planner.resolve_data(item), with_true_box(item, state)
        if name.startswith(RESERVED_PREFIX):
            raise InvalidArgument(f"{name!r} starts with {RESERVED_PREFIX!r}, which is reserved; rename it")
        if isinstance(data, io.BytesIO):
            shards.append(_bytes_shard(BYTES_PREFIX + name, data.getvalue()))
            continue
        assert form is not None
        values = _plain_values(name, data)
        if values is not None:
            if lasting is not None and not storages(values) <= lasting:
                make_ready([values])
                values = values.to("cpu", copy=True)
            shards.append(Shard(name, values, form.chunk.offsets, form.size))
            continue
        box = _describe(name, data, form)
        boxes.append(box)
        with naming(name, "be pickled"):
            shards.append(_bytes_shard(_stored_name(box, rank), pickled(data)))

    if boxes:
        shards.append(_bytes_shard(f"{BOXES_PREFIX}{rank}", json.dumps(boxes).encode()))
    return _on_host(shards)


def state_of(planner: object) -> dict[str, Any]:
    """The flattened state dict, which torch's planners and their heirs keep."""
    return state if isinstance(state := getattr(planner, "state_dict", None), dict) else {}


def planners_notes(metadata: dcp.Metadata, rank: int) -> list[Shard]:
    """What a planner has put in the metadata. A flat state dict under the default planner needs none."""
    own = {key: it for key, it in vars(metadata).items() if key not in _OF_THE_STORAGE}
    data, names, shards = own.pop("planner_data"), metadata.state_dict_metadata, []
    if type(data) is dict and names.keys() <= data.keys() and all(map(_is_path, data, data.values())):
        if paths := {name: it for name, it in data.items() if it != (name,) or name not in names}:
            shards.append(_bytes_shard(f"{PATHS_PREFIX}{rank}", json.dumps(paths).encode()))
    elif data is not None:
        own["planner_data"] = data
    if own:
        try:
            shards.append(_bytes_shard(PLANNERS_OWN, pickle.dumps(own)))
        except Exception as error:  # Pickling raises whatever the value's own code does.
            raise InvalidArgument(f"the planner's {sorted(own)} can't be pickled: {error!r}") from error
    return shards


def read_metadata(held: Held, timeout: float | None) -> dcp.Metadata:
    """A version's items, as torch describes them."""
    items: dict[str, dcp.STORAGE_TYPES] = {}
    notes = []
    for name, tensor in held.info.tensors.items():
        if name.startswith((PATHS_PREFIX, BOXES_PREFIX)) or name == PLANNERS_OWN:
            notes.append(room_for(tensor))
        elif name.startswith(BYTES_PREFIX):
            items[name.removeprefix(BYTES_PREFIX)] = dcp.BytesStorageMetadata()
        elif not name.startswith(PICKLED_PREFIX):
            # With one chunk torch asks for one box per local tensor, and reshard does the intersecting.
            whole = _chunk([0] * len(tensor.shape), tensor.shape)
            items[name] = _tensor_metadata(dtype_of(tensor), tensor.shape, [whole])
    held.read(notes, timeout=timeout)

    paths, boxed, own = {}, {}, {}
    for shard in notes:
        if shard.name == PLANNERS_OWN:
            own = pickle.loads(bytes_of(shard))
            continue
        note = json.loads(bytes_of(shard))
        if shard.name.startswith(PATHS_PREFIX):
            paths.update({name: tuple(path) for name, path in note.items()})
            continue
        for box in map(_PickledBox._make, note):
            if box.name not in boxed:
                boxed[box.name] = _tensor_metadata(getattr(torch, box.dtype), box.shape, [])
            if all(box.size):
                boxed[box.name].chunks.append(_chunk(box.offset, box.size))
    items.update(boxed)
    metadata = dcp.Metadata(items, planner_data={name: (name,) for name in items} | paths)
    vars(metadata).update(own)
    return metadata


def pickled_name(name: str, offset: Sequence[int]) -> str:
    return f"{PICKLED_PREFIX}{','.join(map(str, offset))}/{name}"


def pickled(tensor: torch.Tensor) -> bytes:
    stream = io.BytesIO()
    # A view would take all of its storage along.
    torch.save(tensor.detach() if is_wrapper(tensor) else tensor.detach().clone(), stream)
    return stream.getvalue()


def is_dense(tensor: torch.Tensor) -> bool:
    """Whether it has a layout and a dtype that the store keeps as a tensor."""
    return tensor.layout is torch.strided and not tensor.is_nested and tensor.dtype in _STORED_DTYPES


def has_no_memory(tensor: torch.Tensor) -> bool:
    if tensor.is_meta:
        return True
    has_storage = tensor.layout is torch.strided and not is_wrapper(tensor)
    return has_storage and tensor.numel() > 0 and not tensor.untyped_storage().nbytes()


def room_for(tensor: TensorInfo) -> Shard:
    return Shard(tensor.name, torch.empty(tensor.shape, dtype=torch.uint8, device="cpu"))


def bytes_of(shard: Shard) -> bytes:
    return bytes(shard.array.numpy().data)


@contextmanager
def naming(name: str, action: str) -> Iterator[None]:
    """Adds the item's name to whatever torch, pickle or a tensor subclass raises."""
    try:
        yield
    except Error:
        raise
    except Exception as error:
        raise InvalidArgument(
            f"{name!r} can't {action} ({error!r}); put plain tensors in the state dict instead"
        ) from error


def _is_path(name: object, path: object) -> bool:
    return type(name) is str and type(path) is tuple and all(type(it) in (str, int) for it in path)


def _plain_values(name: str, tensor: torch.Tensor) -> torch.Tensor | None:
    """The tensor's values, or None if they wouldn't bring it back exactly."""
    if isinstance(tensor, AsyncCollectiveTensor):
        tensor = tensor.wait()
    if has_no_memory(tensor):
        raise InvalidArgument(
            f"tensor {name!r} has no memory: it is on the meta device, or offloading has freed its storage; "
            "load it before this call"
        )
    if is_dense(tensor) and not is_packed(tensor):
        with suppress(InvalidArgument):
            return values_of(name, tensor)
    return None


def _describe(name: str, tensor: torch.Tensor, form: TensorWriteData) -> _PickledBox:
    dtype = str(tensor.dtype).removeprefix("torch.")
    return _PickledBox(name, dtype, form.size, form.chunk.offsets, form.chunk.sizes)


def _stored_name(box: _PickledBox, rank: int) -> str:
    """An empty box may have the offset of another rank's, and is never read."""
    return pickled_name(box.name, box.offset) if all(box.size) else f"{PICKLED_PREFIX}empty-{rank}/{box.name}"


def _on_host(shards: list[Shard]) -> list[Shard]:
    make_ready(it.array for it in shards)
    remote = {at: shard.array for at, shard in enumerate(shards) if not shard.array.is_cpu}
    mirrors = Mirrors(list(remote.values()))
    mirrors.download(list(remote.values()))
    for at, buffer in zip(remote, mirrors.buffers, strict=True):
        shards[at] = dataclasses.replace(shards[at], array=buffer)
    return shards


def _chunk(offset: Sequence[int], size: Sequence[int]) -> dcp.ChunkStorageMetadata:
    return dcp.ChunkStorageMetadata(torch.Size(offset), torch.Size(size))


def _tensor_metadata(
    dtype: torch.dtype, shape: Sequence[int], chunks: list[dcp.ChunkStorageMetadata]
) -> dcp.TensorStorageMetadata:
    return dcp.TensorStorageMetadata(dcp.TensorProperties(dtype), torch.Size(shape), chunks)


def _bytes_shard(name: str, data: bytes) -> Shard:
    array = torch.empty(len(data), dtype=torch.uint8, device="cpu")
    array.numpy().data[:] = data
    return Shard(name, array, shape=array.shape)
