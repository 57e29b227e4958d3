"""Saving checkpoints."""

from __future__ import annotations

import dataclasses
import os
import secrets
import sys
import threading
import weakref
from contextlib import suppress
from typing import Any, NamedTuple

from torch.distributed.checkpoint.metadata import Metadata
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner
from torch.distributed.checkpoint.staging import AsyncStager
from torch.distributed.checkpoint.storage import StorageWriter, WriteResult
from torch.futures import Future

from reshard import Error, InvalidArgument, Shard, Store, Writer
from reshard._arguments import TRANSFER_TIMEOUT, Deadline

from .._team import Team, describe
from . import pairing
from .calls import done, team_beginning_in, unknown_torch
from .items import to_shards
from .link import Link
from .staging import Announced, snapshot
from .turns import Turn, check_saving_threads_are_known, on_a_saving_thread


class _Seat(NamedTuple):
    """A rank's place in one save."""

    rank: int
    world_size: int
    run: str


class _Pending(threading.local):
    """The id of the save that this thread is about to run, or is running."""

    pin: str | None = None
    begun = False
    #: Whether the ranks have agreed on a save that torch has yet to set up.
    agreed = False

    def set(self, pin: str | None) -> None:
        self.pin, self.begun = pin, False

    def take(self) -> str | None:
        """torch doesn't call `reset` for a save without an id, which must not inherit the last one."""
        pin, self.pin = self.pin, None
        return pin

    def forget_a_failed_save(self) -> None:
        if self.begun:
            self.set(None)

    def __reduce__(self) -> tuple[Any, ...]:
        return _Pending, (), {"pin": self.pin, "begun": self.begun}


class CheckpointWriter(StorageWriter, AsyncStager):
    """The `storage_writer` of `dcp.save` and `dcp.async_save`. Each save commits one version.

    A process's saves of one model commit in the order of their calls. A save's `checkpoint_id` becomes a pin,
    which keeps the checkpoint until `store.unpin` or the next save under that id.

    Args:
        store: From `reshard.connect`. A pickled writer connects anew, so its pickle has the credential.
        name: The model's name.
        meta: Anything that JSON can hold, kept with the version.
        timeout: Seconds for each wait: for an earlier save, for the other ranks, and for the commit.

    Attributes:
        version: The version that the last save committed, or None. torch's saving process can't set it.
    """

    _synchronize_after_execute = False

    def __init__(self, store: Store, name: str, *, meta: Any = None, timeout: float | None = None) -> None:
        check_saving_threads_are_known()
        self.version: int | None = None
        self._link, self._name, self._meta, self._timeout = Link(store, timeout), name, meta, timeout
        self._model, self._pending = (self._link.cluster, name), _Pending()

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        self._pending.set(None if checkpoint_id is None else os.fspath(checkpoint_id))

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return bool(os.fspath(checkpoint_id))

    def stage(self, state_dict: dict[str, Any]) -> dict[str, Any]:
        """Wait for this model's earlier save, and copy the state dict. `dcp.async_save` calls it."""
        self._pending.forget_a_failed_save()
        pin, turn = self._pending.take(), Turn(self._model)

        def arrive(leaves_process: bool) -> None:
            turn.take_up(thread_ends_with_it=leaves_process or on_a_saving_thread())
            if self._pending.pin is None:
                self._pending.set(pin)
            if leaves_process:
                # All saves share one pipe to the saving process.
                turn.wait(self._deadline(), for_all_models=True)

        try:
            with pairing.missed_if_it_fails(self._model, pairing.UNKNOWN_ID):
                turn.wait(self._deadline(), for_all_models=False)
                self.version = None
                staged = snapshot(state_dict)
        except BaseException:
            turn.drop()
            raise
        if staged:
            first = next(iter(staged))
            staged[first] = Announced(staged[first], arrive)
            weakref.finalize(staged[first], turn.drop)
        else:
            turn.drop()
        return staged

    @property
    def checkpoint_id(self) -> str | None:
        """The id of this thread's save. A save begins when torch asks for it."""
        if team := team_beginning_in(sys._getframe(1)):
            self._begin(team)
            self._pending.agreed = True
        return self._pending.pin

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        agreed, self._pending.agreed, self.version = self._pending.agreed, False, None
        if not agreed:
            raise unknown_torch("the save began unnoticed, so its ranks may not be making the same one")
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
        seat, pin = plan.storage_data, self._pending.take()
        if not isinstance(seat, _Seat):
            raise InvalidArgument(
                "the planner cached this plan for another storage writer: turn plan caching off"
            )
        try:
            shards = to_shards(plan, planner, seat.rank)
        except Exception as error:
            # The other ranks would wait for this one until their timeout.
            with suppress(Error), self._open([], seat) as writer:
                writer.abandon(describe(error))
            raise
        with self._open(shards, seat) as writer:
            version = writer.publish(meta=self._meta, pin=pin, move_pin=True).wait(self._timeout)
        self.version = version
        written = zip(plan.items, shards, strict=False)
        return done([WriteResult(item.index, shard.array.nbytes, None) for item, shard in written])

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        """The version committed when the last rank's data was in. The save's result gets its number."""
        metadata.storage_data = self.version

    def _begin(self, team: Team) -> None:
        self._pending.forget_a_failed_save()
        self._pending.begun = True
        # A blocking save has no turn yet, and nor has one that another stager copied.
        turn = Turn.of_this_thread()
        if turn is None:
            turn = Turn(self._model)
            turn.take_up(thread_ends_with_it=on_a_saving_thread())
        if team.size == 1:
            turn.wait(self._deadline(), for_all_models=False)
            return
        with pairing.missed_if_it_fails(self._model, self._pending.pin):
            turn.wait(self._deadline(), for_all_models=True)
            pairing.agree(team, self._model, self._name, self._pending.pin, self._timeout)

    def _deadline(self) -> Deadline:
        return Deadline(self._timeout, TRANSFER_TIMEOUT)

    def _open(self, shards: list[Shard], seat: _Seat) -> Writer:
        rank, world_size, run = seat
        writer = self._link.store().writer(
            self._name, shards, rank=rank, world_size=world_size, run=run, timeout=self._timeout
        )
        # The ranks have planned this save together, and a checkpoint knows no step.
        writer._native.vouch()
        return writer
