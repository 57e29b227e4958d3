"""Loading checkpoints."""

from __future__ import annotations

import dataclasses
import io
import os
import sys
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple, NoReturn

import torch
from torch.distributed._shard._utils import narrow_tensor_by_index
from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.metadata import Metadata, TensorStorageMetadata
from torch.distributed.checkpoint.planner import LoadItemType, LoadPlan, LoadPlanner, ReadItem
from torch.distributed.checkpoint.storage import StorageReader
from torch.futures import Future

from reshard import Conflict, Held, Info, InvalidArgument, NotFound, Shard, Staged, Store, Unavailable
from reshard._arguments import ASK_TIMEOUT, seconds, selector
from reshard._torch.device.devices import make_ready
from reshard._torch.tensors.dtypes import dtype_of
from reshard._torch.tensors.overlap import is_foreign, overwritten, refuse_mapped_twice
from reshard._torch.tensors.sharing import SummedTensor, WeakTensor
from reshard._torch.tensors.values import assign, is_direct, storages

from . import items, pairing
from .calls import done, entrance_at, had_an_entrance, team_beginning_in, unknown_torch
from .link import Link
from .strided import with_true_boxes
from .writer import CheckpointWriter

#: Loads are counted across models, since a run may fall back on another's checkpoint.
LOADS = "loads"


class _Found(NamedTuple):
    """What one rank asked for, and the version that it was at that moment."""

    request: Hashable
    version: int


class _Unreadable(Metadata):
    """Carries an error out of `read_metadata`, where torch would replace it with an `AssertionError`."""

    def __init__(self, error: Exception) -> None:
        super().__init__({})
        self.error = error

    def __bool__(self) -> NoReturn:
        """torch tests the metadata before a planner sees it."""
        raise self.error


class CheckpointReader(StorageReader):
    """The `storage_reader` of `dcp.load`. All ranks load the same version, each only its own boxes.

    A reader never claims the model, so an evaluator may load while its trainer runs.

    A failed load has `NotFound` among its `failures` only if there is no such checkpoint.

    Args:
        store: From `reshard.connect`. A pickled reader has no credential, and connects anew.
        name: The model's name.
        version: A number or a pin's name, by default the newest. A load's `checkpoint_id` replaces it, for
            later loads too.
        cast: Allow a target of another dtype than was saved.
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
        self._link, self._name, self._cast, self._timeout = Link(store, timeout), name, cast, timeout
        self._wanted = version
        #: The load that has been called, until its ranks meet.
        self._entry: pairing.Entry | None = None
        #: Whether the next `read_metadata` is part of a load.
        self._loading = False
        #: Whether the ranks have met for a load that torch has yet to set up.
        self._met = False
        #: The store's claim just before a version was last chosen.
        self._claim = self._link.claims.own(name)
        #: The version that the load was planned for.
        self._planned: tuple[Held, Metadata] | None = None

    def __getstate__(self) -> dict[str, Any]:
        self._link.claims.note_lent_reader(self._name)
        return {**vars(self), "_planned": None}

    def __bool__(self) -> bool:
        """A load is counted when torch tests for its reader."""
        if entrance := entrance_at(sys._getframe(1)):
            self._entry = pairing.Entry(LOADS, entrance.team.members, None)
        return True

    def exists(self) -> bool:
        """Tell whether there is a checkpoint to load. If the cluster can't say, it raises."""
        try:
            self._hold().close()
        except NotFound:
            return False
        return True

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        if checkpoint_id is not None:
            self._wanted = os.fspath(checkpoint_id)

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return CheckpointWriter.validate_checkpoint_id(checkpoint_id)

    @property
    def checkpoint_id(self) -> str | None:
        """The pin that loads read, if they read one. A load begins when torch asks for it."""
        if team := team_beginning_in(sys._getframe(1)):
            entry, self._entry, self.version = self._entry, None, None
            if not had_an_entrance(sys._getframe(1)):
                entry = pairing.Entry(LOADS, team.members, None)
            elif entry is None:
                raise unknown_torch("the load was called unnoticed, so its ranks may be at different ones")
            wanted = "the newest" if self._wanted is None else repr(self._wanted)
            pairing.agree_on_load(
                sys._getframe(1), team, entry, f"{wanted} of model {self._name!r}", self._timeout
            )
            self._loading = self._met = True
        return self._wanted if isinstance(self._wanted, str) else None

    def read_metadata(self) -> Metadata:
        loading, self._loading, self._planned = self._loading, False, None
        try:
            held = self._hold()
            with self._known_to_exist(held.version):
                self._planned = held, items.read_metadata(held, self._timeout)
        except Exception as error:
            if loading:
                return _Unreadable(error)
            raise
        return self._planned[1]

    def set_up_storage_reader(
        self, metadata: Metadata, is_coordinator: bool, *args: Any, **kwargs: Any
    ) -> None:
        if isinstance(metadata, _Unreadable):
            raise metadata.error
        met, self._met = self._met, False
        if not met:
            raise unknown_torch("the load began unnoticed, so its timeout and its errors can't be relied on")

    def prepare_local_plan(self, plan: LoadPlan) -> LoadPlan:
        assert self._planned is not None
        found = _Found((self._name, self._wanted), self._planned[0].version)
        return dataclasses.replace(plan, storage_data=found)

    def prepare_global_plan(self, plans: list[LoadPlan]) -> list[LoadPlan]:
        """A commit may have landed between two ranks' looks at the latest, or at a pin."""
        newest: dict[Hashable, int] = {}
        for request, version in (plan.storage_data for plan in plans):
            newest[request] = max(version, newest.get(request, version))
        return [dataclasses.replace(plan, storage_data=newest[plan.storage_data.request]) for plan in plans]

    def read_data(self, plan: LoadPlan, planner: LoadPlanner) -> Future[None]:
        assert self._planned is not None
        (held, metadata), self._planned = self._planned, None
        store, version = self._link.store(), plan.storage_data
        with (
            held,
            self._known_to_exist(version),
            store._hold(self._name, selector(version), "until closed", self._timeout) as chosen,
        ):
            if version != held.version:
                self._check_same_items(held, chosen)
            plan = with_true_boxes(plan, items.state_of(planner), metadata)
            # Only this planner is known to hand out the same tensors when it is asked twice.
            if type(planner) is DefaultLoadPlanner:
                self._check_targets(plan, planner, metadata)
            else:
                refuse_mapped_twice(_planned_tensors(plan, planner))
            rooms = [_room(item, chosen.info) for item in plan.items]
            with (
                store._unlisted_reader(self._name, rooms, self._timeout) as reader,
                reader.stage(version, lease=True, timeout=self._timeout) as staged,
            ):
                # Items go one by one, since a planner may hand out the same memory twice.
                pairs = zip(plan.items, rooms, strict=True)
                filled = ((it.dest_index.fqn, self._load(it, room, staged, planner)) for it, room in pairs)
                _refuse_aliases(filled, list(filter(is_foreign, _planned_tensors(plan, planner))))
        self._link.claims.note_load(self._name, self._wanted, self._claim)
        self.version = version
        return done(None)

    def _hold(self) -> Held:
        store, self._claim = self._link.store(), self._link.claims.own(self._name)
        try:
            return store._hold(self._name, selector(self._wanted), "until closed", self._timeout)
        except NotFound:
            if self._wanted is not None or not store.versions(self._name, timeout=self._timeout):
                self._link.claims.note_miss(self._name, self._wanted, self._claim)
                raise
        # The latest was removed, and a run should resume from the one before it.
        return store._hold(
            self._name, selector(None, after=0), "until closed", seconds(self._timeout, ASK_TIMEOUT)
        )

    @contextmanager
    def _known_to_exist(self, version: int) -> Iterator[None]:
        """Lost bytes or a lapsed hold must not pass for a run that has never saved."""
        try:
            yield
        except NotFound as error:
            raise Unavailable(
                f"the checkpoint is version {version} of model {self._name!r}, but it can't be read: {error}"
            ) from error

    def _check_same_items(self, planned: Held, chosen: Held) -> None:
        old, new = (items.read_metadata(it, self._timeout).state_dict_metadata for it in (planned, chosen))
        changed = sorted(name for name in old.keys() | new.keys() if old.get(name) != new.get(name))
        if changed:
            raise Conflict(
                f"version {chosen.version} of model {self._name!r} replaced version {planned.version} as the "
                f"load began, and {changed[0]!r} has another form in it; load again"
            )

    def _check_targets(self, plan: LoadPlan, planner: LoadPlanner, metadata: Metadata) -> None:
        """Finds a mismatch before anything is loaded."""
        targets = []
        for item in plan.items:
            saved = metadata.state_dict_metadata[item.storage_index.fqn]
            if isinstance(saved, TensorStorageMetadata):
                targets.append(planner.resolve_tensor(item))
                self._check_target(item, targets[-1], saved.properties.dtype)
        refuse_mapped_twice(targets)

    def _check_target(self, item: ReadItem, target: torch.Tensor, dtype: torch.dtype) -> None:
        if target.shape != item.lengths:
            problem = f"the planner gave shape {target.shape} for {item.lengths}"
        elif items.has_no_memory(target):
            problem = "its target has no memory, as after offloading; allocate it before this call"
        elif target.dtype != dtype and not self._cast:
            problem = f"it was saved as {dtype}, and its target is {target.dtype}; pass cast=True to convert"
        else:
            make_ready([target])
            return
        raise InvalidArgument(f'tensor "{item.storage_index.fqn}": {problem}')

    def _load(self, item: ReadItem, room: Shard, staged: Staged, planner: LoadPlanner) -> torch.Tensor | None:
        name = item.storage_index.fqn
        if item.type == LoadItemType.BYTE_IO:
            planner.load_bytes(item, io.BytesIO(items.bytes_of(_filled(room, staged))))
            return None
        target = planner.resolve_tensor(item)
        # A sparse or quantised tensor would not see all of a copy into its detached clone.
        if items.is_dense(target):
            target = target.detach()
        if room.name == name and _is_plain(target) and target.dtype == room.array.dtype:
            self._check_target(item, target, target.dtype)
            staged.copy([dataclasses.replace(room, array=target)])
            torch.autograd.graph.increment_version(target)
        else:
            values = _values(item, _filled(room, staged))
            self._check_target(item, target, values.dtype)
            assign(name, target, values)
        planner.commit_tensor(item, target)
        return target


def _refuse_aliases(filled: Iterator[tuple[str, torch.Tensor | None]], planned: list[torch.Tensor]) -> None:
    """Go through the tensors as they are filled, and then refuse those that have overwritten each other.

    A planner shows some only when they are due. Those that it has dropped by the end were its scratch memory.
    """
    on_host, on_device = [], []
    lasting = {storage for it in planned if not it.is_cpu for storage in storages(it)}
    for name, target in filled:
        if target is not None and is_direct(target) and is_foreign(target) and items.is_dense(target):
            if target.is_cpu:
                on_host.append(WeakTensor(target))
            elif target.untyped_storage() in lasting:
                on_device.append((name, SummedTensor(target)))
        del target
    refuse_mapped_twice(tensor for it in on_host if (tensor := it.get()) is not None)
    for name, summed in on_device:
        if summed.has_changed():
            raise overwritten(name)


def _planned_tensors(plan: LoadPlan, planner: LoadPlanner) -> list[torch.Tensor]:
    """Those that the plan fills of a planner's state dict."""
    found = map(items.state_of(planner).get, {item.dest_index.fqn for item in plan.items})
    return [getattr(it, "_local_tensor", it) for it in found if isinstance(it, torch.Tensor)]


def _room(item: ReadItem, info: Info) -> Shard:
    """A shard that tells the reader an item's box. It is never written, so it takes no memory."""
    name = item.storage_index.fqn
    if item.type == LoadItemType.BYTE_IO:
        tensor = info.tensors.get(items.BYTES_PREFIX + name)
    elif tensor := info.tensors.get(name):
        room = torch.empty(item.lengths, dtype=dtype_of(tensor), device="cpu")
        return Shard(name, room, item.storage_offsets)
    else:
        tensor = info.tensors.get(items.pickled_name(name, item.storage_index.offset or ()))
    if tensor is None:
        raise InvalidArgument(f"version {info.version} has no item {name!r} of that kind")
    return items.room_for(tensor)


def _filled(room: Shard, staged: Staged) -> Shard:
    """A copy of the room with the version's bytes, so that its memory is freed after one item."""
    filled = dataclasses.replace(room, array=torch.empty_like(room.array))
    staged.copy([filled])
    return filled


def _values(item: ReadItem, filled: Shard) -> torch.Tensor:
    """The tensor that torch's file back end would copy to the item's target."""
    values: torch.Tensor = filled.array
    if filled.name == item.storage_index.fqn:
        return values
    with items.naming(item.storage_index.fqn, "be unpickled and cut to this rank's box"):
        box = torch.load(io.BytesIO(items.bytes_of(filled)), map_location="cpu", weights_only=True)
        return narrow_tensor_by_index(box, item.storage_offsets, item.lengths)


def _is_plain(target: torch.Tensor) -> bool:
    """Whether writing its memory does all that its `copy_` would."""
    return type(target) is torch.Tensor and target.is_cpu and items.is_dense(target) and is_direct(target)
