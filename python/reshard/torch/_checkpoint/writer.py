"""Saving checkpoints."""

from __future__ import annotations

import copy
import json
import os
import sys
import threading
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from torch.distributed.checkpoint.metadata import Metadata
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner
from torch.distributed.checkpoint.staging import AsyncStager
from torch.distributed.checkpoint.storage import StorageWriter, WriteResult
from torch.futures import Future

from reshard import Conflict, Error, InvalidArgument, Shard, Store, Writer
from reshard._arguments import TRANSFER_TIMEOUT, natural, seconds
from reshard._claims import Token
from reshard._torch.ranks.team import Team, describe
from reshard._writer import encode_meta

from . import pairing
from .calls import (
    Entrance,
    done,
    entrance_at,
    had_an_entrance,
    label_result,
    planned_metadata,
    team_beginning_in,
    unknown_torch,
)
from .items import planners_notes, to_shards
from .link import Link
from .saves import Save, StagedState, Staging
from .staging import snapshot


class _Seat(NamedTuple):
    """A rank's place in one save."""

    rank: int
    world_size: int
    launch: str
    #: Whether any rank has claimed the model.
    is_claimed: bool
    token: Token
    pin: str | None
    meta: Any
    #: On the coordinator, what the planner has put in the metadata.
    notes: Sequence[Shard] = ()


class _OfThisThread(threading.local):
    """How far this thread has come with a save. torch's hooks don't say which save they are for."""

    #: What the caller gave to `reset`, for the next save that has no id.
    next_pin: str | None = None
    #: The save that has been called, and whether torch has yet to pass its id to `reset`.
    called: Save | None = None
    awaits_reset = False
    #: The save that the ranks have agreed on, until torch sets it up, and then until it is written.
    agreed: _Seat | None = None
    set_up: _Seat | None = None
    #: The version that it has committed.
    written: int | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return _OfThisThread, (), {"next_pin": self.next_pin}


class CheckpointWriter(StorageWriter, AsyncStager):
    """The `storage_writer` of `dcp.save` and `dcp.async_save`. Each save commits one version.

    A process's saves of one model commit in the order of their calls. A save's `checkpoint_id` becomes a pin,
    which keeps the checkpoint until `store.unpin` or the next save under that id.

    Each save carries the claim of `store.claim`, which a trainer calls before it loads. Without one, only a
    model that no other trainer has had takes the save. A pickle or a fork copies the store's claim. Without
    a claim, each copy of a pickle is a trainer of its own, unless `multiprocessing` made it.

    A tensor is stored under its flattened name. Quantised and sparse tensors and unsupported dtypes are
    stored as `torch.save`'s bytes, and anything else as a pickle, both under `.dcp/`.

    Args:
        store: From `reshard.connect`. A pickled writer has no credential, and connects anew.
        name: The model's name.
        meta: Anything that JSON can hold, kept with the version as it is when each save is called.
        after: The newest version that the state takes account of. It is needed only if the model had
            checkpoints when it was claimed, and none of the saving processes has loaded one since.
        timeout: Seconds for each wait: for an earlier save, for the other ranks, and for the commit.

    Attributes:
        version: The version that the last save committed, or None. torch's saving process can't set it.
    """

    _synchronize_after_execute = False

    def __init__(
        self,
        store: Store,
        name: str,
        *,
        meta: Any = None,
        after: int | None = None,
        timeout: float | None = None,
    ) -> None:
        self.version: int | None = None
        self._after = None if after is None else natural("after", after)
        self._link, self._name, self._meta, self._timeout = Link(store, timeout), name, meta, timeout
        self._model, self._here = (self._link.cluster, name), _OfThisThread()

    def __bool__(self) -> bool:
        """A save is called when torch first tests for its writer."""
        entrance = entrance_at(sys._getframe(1))
        if entrance is not None and entrance.function == "async_save":
            self._enter_async_save(entrance)
        elif entrance is not None:
            self._enter_save(entrance)
        return True

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        here, pin = self._here, None if checkpoint_id is None else os.fspath(checkpoint_id)
        if here.awaits_reset and here.called is not None:
            here.called.pin, here.awaits_reset = pin, False
        else:
            here.next_pin = pin

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return bool(os.fspath(checkpoint_id))

    def stage(self, state_dict: dict[str, Any]) -> dict[str, Any]:
        """Copy the state dict. `dcp.async_save` calls it once this model's earlier save has ended."""
        self.version = None
        return snapshot(state_dict)

    @property
    def checkpoint_id(self) -> str | None:
        """The id of this thread's save. The ranks meet when torch asks for it."""
        here = self._here
        if (team := team_beginning_in(sys._getframe(1))) is None:
            return here.next_pin if here.set_up is None else here.set_up.pin
        save, here.called, here.agreed = here.called, None, None
        if not had_an_entrance(sys._getframe(1)):
            save = self._blocking_save(team, None)
        elif save is None:
            raise unknown_torch("the save was called unnoticed, so its ranks may be at different ones")
        # Saves on one process group would mix their collectives.
        save.wait(for_all_models=team.size > 1)
        save.wait_for_the_group()
        agreed = pairing.agree_on_save(
            sys._getframe(1), team, save.entry, self._name, save.claim, self._timeout
        )
        label_result(sys._getframe(1), lambda: here.written)
        here.agreed = _Seat(team.rank, team.size, *agreed, save.claim.token, save.pin, save.meta)
        return save.pin

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        self._here.set_up, self._here.agreed, self.version = self._here.agreed, None, None
        if self._here.set_up is None:
            raise unknown_torch("the save began unnoticed, so its ranks may not be making the same one")
        if not kwargs.get("use_collectives", True):
            raise InvalidArgument("the ranks of a save must agree on one version: leave use_collectives on")

    def prepare_local_plan(self, plan: SavePlan) -> SavePlan:
        return plan

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        """Nothing of this save goes into the plans, since a planner may use them again for a later one."""
        if (seat := self._here.set_up) is not None:
            notes = planners_notes(planned_metadata(sys._getframe(1)), seat.rank)
            self._here.set_up = seat._replace(notes=notes)
        return plans

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        seat, self._here.set_up = self._here.set_up, None
        if seat is None:
            raise unknown_torch("the save began unnoticed, so its ranks may not be making the same one")
        try:
            shards = [*to_shards(plan, planner, seat.rank), *seat.notes]
        except Exception as error:
            self._abandon(seat, error)
            raise
        try:
            writer = self._open(shards, seat)
        except InvalidArgument as error:
            # After the group's own refusal, no rank is waiting.
            if seat.world_size > 1 and error.code == "invalid_shards":
                self._abandon(seat, error)
            raise
        with writer:
            commit = writer.publish(meta=seat.meta, pin=seat.pin, move_pin=True, timeout=self._timeout)
            version = commit.wait(self._timeout)
        self.version = self._here.written = version
        written = zip(plan.items, shards, strict=False)
        return done([WriteResult(item.index, shard.array.nbytes, None) for item, shard in written])

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        """The version committed when the last rank's data was in."""

    def _enter_async_save(self, entrance: Entrance) -> None:
        """The save gets a stager that keeps it in order, and that passes it on to the saving thread."""
        given = entrance.arguments.get("async_stager")
        if not isinstance(given, Staging):
            save = self._new_save(entrance.team, entrance.checkpoint_id)
            if not entrance.is_in_a_process:
                save.note_saves_on_the_group(entrance.team)
            stager = self if given is None else given
            is_foreign = not isinstance(stager, CheckpointWriter)
            in_a_process = entrance.team if entrance.is_in_a_process else None
            staging = Staging(self._link.opened(), save, stager, in_a_process, is_foreign=is_foreign)
            entrance.arguments["async_stager"] = staging

    def _enter_save(self, entrance: Entrance) -> None:
        here, state = self._here, entrance.arguments.get("state_dict")
        here.called = here.set_up = None
        if isinstance(state, StagedState):
            state.save.take_up()
            here.called = state.save
        elif entrance.is_torchs:
            raise unknown_torch("the asynchronous save was called unnoticed, so it can't be kept in order")
        else:
            here.called = self._blocking_save(entrance.team, entrance.checkpoint_id)
        here.awaits_reset = entrance.checkpoint_id is not None

    def _new_save(self, team: Team, checkpoint_id: str | None) -> Save:
        pin, self._here.next_pin = self._here.next_pin, None
        claim = self._link.claims.for_a_save(self._name, self._after)
        save = Save(self._model, team, pin if checkpoint_id is None else checkpoint_id, claim, self._timeout)
        try:
            save.meta = json.loads(encode_meta(self._meta) or "null")
        except InvalidArgument:
            # The publish refuses it, when the other ranks can be told.
            save.meta = copy.copy(self._meta)
        return save

    def _blocking_save(self, team: Team, checkpoint_id: str | None) -> Save:
        save = self._new_save(team, checkpoint_id)
        # It waits for earlier saves, and the caller's next one comes after it anyway.
        save.queue().drop()
        return save

    def _abandon(self, seat: _Seat, error: Exception) -> None:
        """The other ranks would wait for this one until their timeout."""
        with suppress(Error), self._open([], seat) as writer:
            writer.abandon(describe(error))

    def _open(self, shards: list[Shard], seat: _Seat) -> Writer:
        store, name, place = self._link.store(), self._name, (seat.rank, seat.world_size, seat.launch, None)
        if not (seat.is_claimed or seat.rank):
            store._native.claim_if_new(name, seat.token, seconds(self._timeout, TRANSFER_TIMEOUT))
        try:
            writer = store._writer(name, shards, place, None, self._timeout, seat.token)
        except Conflict as error:
            if seat.is_claimed or error.code != "launch_replaced":
                raise
            raise Conflict(
                f"an earlier or a later launch has had model {name!r}, and this trainer hasn't claimed it, "
                f"so nothing was saved; call `store.claim({name!r})` before it looks for its checkpoint. "
                "To keep this state, save it under a new model's name",
                error.code,
            ) from None
        # The ranks have planned this save together, and a checkpoint knows no step.
        writer._native.vouch()
        return writer
