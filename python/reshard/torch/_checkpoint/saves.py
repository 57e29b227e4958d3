"""One save, and how it gets from `dcp.async_save` to the thread or the process that runs it."""

from __future__ import annotations

import math
import weakref
from collections.abc import Hashable
from concurrent.futures import Future
from typing import Any

import torch
from torch.distributed.checkpoint.staging import AsyncStager

from reshard import Store
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, seconds
from reshard._claims import Claim
from reshard._torch.ranks.saving import EarlierSaves
from reshard._torch.ranks.team import Team

from . import outcomes, pipe
from .calls import has_saving_process
from .pairing import Entry
from .staging import copy_sharding, is_plain_memory, sharding_of, snapshot, tensors_in
from .turns import Turn


class Save:
    """It is made on the caller's thread, so saves are numbered and ordered as they were called."""

    def __init__(
        self, model: Hashable, team: Team, pin: str | None, claim: Claim, timeout: float | None
    ) -> None:
        self.pin, self._timeout = pin, timeout
        self.entry = Entry(model, team.members, pin)
        #: The writer's `meta` as it was when the save was called.
        self.meta: Any = None
        #: The store's claim when the save was called. A later one doesn't vouch for this state.
        self.claim = claim
        self._model = model
        self._turn: Turn | None = None
        self._on_the_group: EarlierSaves | None = None

    def queue(self, *, in_a_process: bool = False) -> Turn:
        """Take a place behind this process's earlier saves, which lasts until it is dropped."""
        self._turn = Turn(self._model, in_a_process=in_a_process)
        return self._turn

    def take_up(self) -> None:
        """Say that this thread runs the save, and will end with it."""
        if self._turn is not None:
            self._turn.take_up()

    def wait(self, *, for_all_models: bool) -> None:
        """Wait for the earlier saves. In torch's saving process they have ended."""
        if self._turn is not None:
            self._turn.wait(Deadline(self._timeout, TRANSFER_TIMEOUT), for_all_models=for_all_models)

    def note_saves_on_the_group(self, team: Team) -> None:
        """Another writer's saves take no turn, and only the caller's thread can tell which are earlier."""
        if team.group is not None and team.size > 1:
            self._on_the_group = EarlierSaves(team.group)

    def wait_for_the_group(self) -> None:
        saves, self._on_the_group = self._on_the_group, None
        if saves is not None:
            saves.wait(seconds(self._timeout, math.inf))

    def prepare_for_process(self, team: Team) -> None:
        """torch is about to send it to its saving process, and first starts that with a collective call."""
        if team.size > 1:
            self.entry.share()
        if not has_saving_process():
            # One of those may be starting it.
            self.wait(for_all_models=True)
        if not has_saving_process():
            team.call("start of torch's saving process", self._timeout).agree(lambda: None)

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_turn": None}


class StagedState(dict[str, Any]):
    """The copy that an asynchronous save works from. torch hands it to `dcp.save`, or pickles it for that."""

    def __init__(self, values: dict[str, Any], save: Save) -> None:
        super().__init__(values)
        self.save = save

    def __reduce__(self) -> tuple[Any, ...]:
        self.save.take_up()
        # All saves share one pipe to the saving process.
        self.save.wait(for_all_models=True)
        tensors = (tensor for value in self.values() for tensor in tensors_in(value) or ())
        shardings = [(tensor, sharding) for tensor in tensors if (sharding := sharding_of(tensor))]
        return _unpickle, (dict(self), self.save, shardings)


def _unpickle(
    values: dict[str, Any], save: Save, shardings: list[tuple[torch.Tensor, dict[str, Any]]]
) -> StagedState:
    """A tensor that goes to another process loses its attributes on the way."""
    for tensor, sharding in shardings:
        copy_sharding(sharding, tensor)
    return StagedState(values, save)


class Staging(AsyncStager):
    """Stands in for the stager of one save, whether that is the writer or the caller's own.

    `in_a_process` has the save's ranks if it is in process mode.
    """

    def __init__(
        self,
        store: Store | None,
        save: Save,
        stager: AsyncStager,
        in_a_process: Team | None,
        *,
        is_foreign: bool,
    ) -> None:
        self._store, self._in_a_process = store, in_a_process
        self._save, self._stager, self._is_foreign = save, stager, is_foreign

    @property
    def should_synchronize_after_execute(self) -> bool:
        return self._stager.should_synchronize_after_execute

    def synchronize_staging(self) -> None:
        self._stager.synchronize_staging()

    def close(self) -> None:
        self._stager.close()

    def stage(self, state_dict: dict[str, Any]) -> Future[dict[str, Any]] | dict[str, Any]:
        turn, order = self._save.queue(in_a_process=self._in_a_process is not None), list(state_dict)
        try:
            # A stager may also use the memory again that the earlier save is reading.
            self._save.wait(for_all_models=False)
            # torch's stagers copy a tensor's storage, whether or not that holds its values.
            ours = {key: it for key, it in state_dict.items() if self._is_foreign and not is_plain_memory(it)}
            copies = snapshot(ours)
            theirs = self._stager.stage({key: it for key, it in state_dict.items() if key not in ours})
            if self._in_a_process is not None:
                self._save.prepare_for_process(self._in_a_process)
                pipe.announce(turn)
        except BaseException:
            turn.drop()
            raise
        outcomes.announce(self._store)

        def joined(theirs: dict[str, Any]) -> StagedState:
            # The order of the keys decides the layout, and the order in which planners compare them.
            values = {**theirs, **copies}
            staged = StagedState({key: values[key] for key in order if key in values} | values, self._save)
            weakref.finalize(staged, turn.drop)
            return staged

        if not isinstance(theirs, Future):
            return joined(theirs)
        later: Future[dict[str, Any]] = Future()

        def pass_on(done: Future[dict[str, Any]]) -> None:
            try:
                later.set_result(joined(done.result()))
            except BaseException as error:
                turn.drop()
                later.set_exception(error)

        theirs.add_done_callback(pass_on)
        return later
