"""A torch.distributed.checkpoint back end. One checkpoint is one version of a model.

Tensors keep their flattened names, so a `Subscriber` or `reshard export` can read a checkpoint too.
Everything else is stored as byte tensors under `.dcp/`.
"""

from __future__ import annotations

import dataclasses
import io
import json
import os
import secrets
from contextlib import suppress
from typing import Any, NamedTuple, TypeVar

import torch
from torch.distributed.checkpoint import metadata as dcp_metadata
from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.planner import (
    LoadItemType,
    LoadPlan,
    LoadPlanner,
    ReadItem,
    SavePlan,
    SavePlanner,
)
from torch.distributed.checkpoint.storage import StorageReader, StorageWriter, WriteResult
from torch.futures import Future

from reshard import Error, Held, Info, InvalidArgument, Shard, Staged, Store, TensorInfo, Writer

from ._dtypes import dtype_of
from ._mirrors import Mirrors
from ._team import describe

T = TypeVar("T")

#: Before the name of an item that isn't a tensor.
BYTES_PREFIX = ".dcp/bytes/"
#: Before a rank's number: JSON that says where flattened names were in the nested state dict.
PATHS_PREFIX = ".dcp/paths/"


class _Seat(NamedTuple):
    """A rank's place in one save."""

    rank: int
    world_size: int
    run: str


class CheckpointWriter(StorageWriter):
    """The `storage_writer` of `dcp.save` and `dcp.async_save`. Each save commits one version.

    Args:
        store: From `reshard.connect`.
        name: The model's name.
        meta: Anything that JSON can hold, kept with the version.
        timeout: Seconds to wait for the other ranks, and then for the commit.

    A save's `checkpoint_id` becomes a pin, which keeps the checkpoint until `store.unpin`.

    Attributes:
        version: The version that the last save committed, or None.
    """

    def __init__(self, store: Store, name: str, *, meta: Any = None, timeout: float | None = None) -> None:
        self.version: int | None = None
        self._store, self._name, self._meta, self._timeout = store, name, meta, timeout
        self._next_pin: str | None = None
        self._pin: str | None = None

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        self._next_pin = None if checkpoint_id is None else os.fspath(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return bool(os.fspath(checkpoint_id))

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        # `reset` isn't called for a save without an id, which must not inherit the last one.
        self._pin, self._next_pin, self.version = self._next_pin, None, None
        if not kwargs.get("use_collectives", True):
            raise InvalidArgument("the ranks of a save must agree on one version: leave use_collectives on")

    def prepare_local_plan(self, plan: SavePlan) -> SavePlan:
        return plan

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        run = secrets.token_hex(8)
        return [
            dataclasses.replace(it, storage_data=_Seat(rank, len(plans), run))
            for rank, it in enumerate(plans)
        ]

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        seat = plan.storage_data
        if not isinstance(seat, _Seat):
            raise InvalidArgument(
                "the planner cached this plan for another storage writer: turn plan caching off"
            )
        try:
            shards = _resolve(plan, planner, seat.rank)
        except Exception as error:
            # The other ranks would wait for this one until their timeout.
            with suppress(Error), self._open([], seat) as writer:
                writer.abandon(describe(error))
            raise
        with self._open(shards, seat) as writer:
            self.version = writer.publish(meta=self._meta, pin=self._pin).wait(self._timeout)
        written = zip(plan.items, shards, strict=False)
        return _done([WriteResult(item.index, shard.array.nbytes, None) for item, shard in written])

    def finish(self, metadata: dcp_metadata.Metadata, results: list[list[WriteResult]]) -> None:
        """The version committed when the last rank's data was in, and its layout is its metadata."""

    def _open(self, shards: list[Shard], seat: _Seat) -> Writer:
        rank, world_size, run = seat
        return self._store.writer(
            self._name, shards, rank=rank, world_size=world_size, run=run, timeout=self._timeout
        )


def _resolve(plan: SavePlan, planner: SavePlanner, rank: int) -> list[Shard]:
    """One shard in host memory for each item, and then the paths of the items that start on this rank."""
    shards = []
    for item in plan.items:
        data = planner.resolve_data(item)
        if isinstance(data, io.BytesIO):
            shards.append(_bytes_shard(BYTES_PREFIX + item.index.fqn, data.getvalue()))
        else:
            assert item.tensor_data is not None
            shards.append(
                Shard(item.index.fqn, data.detach(), item.tensor_data.chunk.offsets, item.tensor_data.size)
            )

    remote = {at: shard.array for at, shard in enumerate(shards) if not shard.array.is_cpu}
    mirrors = Mirrors(list(remote.values()))
    mirrors.download(list(remote.values()))
    for at, buffer in zip(remote, mirrors.buffers, strict=True):
        shards[at] = dataclasses.replace(shards[at], array=buffer)

    known = plan.planner_data if isinstance(plan.planner_data, dict) else {}
    firsts = (item.index.fqn for item in plan.items if not any(item.index.offset or ()))
    paths = {name: known[name] for name in firsts if known.get(name, (name,)) != (name,)}
    return [*shards, _bytes_shard(f"{PATHS_PREFIX}{rank}", json.dumps(paths).encode())] if paths else shards


class CheckpointReader(StorageReader):
    """The `storage_reader` of `dcp.load`. All ranks load the same version, each only its own boxes.

    Args:
        store: From `reshard.connect`.
        name: The model's name.
        version: A number or a pin's name, by default the latest. A load's `checkpoint_id` overrides it.
        cast: Allow casts between f32, bf16 and f16.
        timeout: Seconds for each step that waits.

    Attributes:
        version: The version that the last load read, or None.
    """

    def __init__(
        self,
        store: Store,
        name: str,
        version: int | str | None = None,
        *,
        cast: bool = False,
        timeout: float | None = None,
    ) -> None:
        self.version: int | None = None
        self._store, self._name, self._cast, self._timeout = store, name, cast, timeout
        self._default = self._next = version
        self._held: Held | None = None

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        self._next = self._default if checkpoint_id is None else os.fspath(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return CheckpointWriter.validate_checkpoint_id(checkpoint_id)

    def read_metadata(self) -> dcp_metadata.Metadata:
        wanted, self._next = self._next, self._default
        self._held = held = self._store.hold(self._name, wanted, timeout=self._timeout)
        items: dict[str, dcp_metadata.STORAGE_TYPES] = {}
        path_shards = []
        for name, tensor in held.info.tensors.items():
            if name.startswith(PATHS_PREFIX):
                path_shards.append(_room_for(tensor))
            elif name.startswith(BYTES_PREFIX):
                items[name.removeprefix(BYTES_PREFIX)] = dcp_metadata.BytesStorageMetadata()
            else:
                items[name] = _as_one_chunk(tensor)
        held.read(path_shards, timeout=self._timeout)
        paths = {name: (name,) for name in items}
        for shard in path_shards:
            paths.update((name, tuple(path)) for name, path in json.loads(_bytes_of(shard)).items())
        return dcp_metadata.Metadata(items, planner_data=paths)

    def set_up_storage_reader(
        self, metadata: dcp_metadata.Metadata, is_coordinator: bool, *args: Any, **kwargs: Any
    ) -> None:
        self.version = None

    def prepare_local_plan(self, plan: LoadPlan) -> LoadPlan:
        assert self._held is not None
        return dataclasses.replace(plan, storage_data=self._held.version)

    def prepare_global_plan(self, plans: list[LoadPlan]) -> list[LoadPlan]:
        """A commit may have landed between two ranks' looks at the latest."""
        newest = max(plan.storage_data for plan in plans)
        return [dataclasses.replace(plan, storage_data=newest) for plan in plans]

    def read_data(self, plan: LoadPlan, planner: LoadPlanner) -> Future[None]:
        held, self._held = self._held, None
        assert held is not None
        with held, self._store.hold(self._name, plan.storage_data, timeout=self._timeout) as chosen:
            rooms = [self._room(item, planner, chosen.info) for item in plan.items]
            with (
                self._store.reader(self._name, rooms, timeout=self._timeout) as reader,
                reader.stage(chosen.version, timeout=self._timeout) as staged,
            ):
                for item, room in zip(plan.items, rooms, strict=True):
                    _load(item, room, staged, planner)
        self.version = chosen.version
        return _done(None)

    def _room(self, item: ReadItem, planner: LoadPlanner, info: Info) -> Shard:
        """A shard that tells the reader an item's box. A tensor's is never written, so it takes no memory."""
        is_bytes = item.type == LoadItemType.BYTE_IO
        tensor = info.tensors.get(BYTES_PREFIX * is_bytes + item.storage_index.fqn)
        if tensor is None:
            raise InvalidArgument(
                f"version {info.version} has no item {item.storage_index.fqn!r} of that kind"
            )
        if is_bytes:
            return _room_for(tensor)
        # With the destination's dtype, a mismatch is found before anything is loaded.
        plain = type(planner) is DefaultLoadPlanner
        dtype = planner.resolve_tensor(item).dtype if plain else dtype_of(tensor)
        room = torch.empty(item.lengths, dtype=dtype, device="cpu")
        return Shard(tensor.name, room, item.storage_offsets, cast=self._cast)


def _load(item: ReadItem, room: Shard, staged: Staged, planner: LoadPlanner) -> None:
    """Items go one by one, since a planner may hand out the same memory twice."""
    if item.type == LoadItemType.BYTE_IO:
        staged.copy([room])
        planner.load_bytes(item, io.BytesIO(_bytes_of(room)))
        return
    target = planner.resolve_tensor(item).detach()
    if target.shape != item.lengths:
        raise InvalidArgument(
            f"tensor {room.name!r}: the planner gave shape {target.shape} for {item.lengths}"
        )
    remote = [] if target.is_cpu else [target]
    mirrors = Mirrors(remote)
    staged.copy([dataclasses.replace(room, array=mirrors.buffers[0] if remote else target)])
    mirrors.upload(remote)
    planner.commit_tensor(item, target)


def _as_one_chunk(tensor: TensorInfo) -> dcp_metadata.TensorStorageMetadata:
    """torch then asks for one box per local tensor, and reshard's planner does the intersecting."""
    size = torch.Size(tensor.shape)
    chunk = dcp_metadata.ChunkStorageMetadata(torch.Size([0] * len(size)), size)
    return dcp_metadata.TensorStorageMetadata(dcp_metadata.TensorProperties(dtype_of(tensor)), size, [chunk])


def _bytes_shard(name: str, data: bytes) -> Shard:
    array = torch.empty(len(data), dtype=torch.uint8, device="cpu")
    array.numpy().data[:] = data
    return Shard(name, array, shape=array.shape)


def _room_for(tensor: TensorInfo) -> Shard:
    return Shard(tensor.name, torch.empty(tensor.shape, dtype=torch.uint8, device="cpu"))


def _bytes_of(shard: Shard) -> bytes:
    return bytes(shard.array.numpy().data)


def _done(value: T) -> Future[T]:
    future: Future[T] = Future()
    future.set_result(value)
    return future
