"""How data-parallel engines that share a mixture's experts load as one, behind one server or several.

Their cores make every step together. Between some steps they also tell each other what they hold, and what
they offer to load. All see the same answers between the same two steps, so all load there or none does.
"""

from __future__ import annotations

import enum
import functools
import hashlib
import json
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
import torch.distributed as dist
from vllm.v1.engine import EngineCoreOutputs
from vllm.v1.request import RequestStatus

from ._log import logger

DIFFERENT = "the engines that share this one's experts hold different weights"


class Phase(enum.IntEnum):
    NONE = 0
    STAGED = 1
    #: It has no request left that the load must wait for.
    CLEAR = 2
    #: It has asked the catalog, and loads as soon as all vote.
    VOTING = 3


class Offer(NamedTuple):
    version: int = 0
    #: The `digest` of the version's model, number and fingerprint.
    ballot: int = 0
    phase: int = Phase.NONE


def digest(value: object) -> int:
    return int.from_bytes(hashlib.blake2b(repr(value).encode(), digest_size=7).digest())


def _key(rank: int) -> str:
    return f"reshard/offer/{rank}"


class Lockstep:
    """One core's part. Only the core's thread uses it.

    Attributes:
        held: A digest of the weights that this engine has.
        offers: Those of all engines, if they have been exchanged since this one began its own.
        is_mixed: Whether the engines have different weights. None of them then answers a request.
    """

    def __init__(self, core: Any, load: Callable[[], None], on_news: Callable[[], None]) -> None:
        """`load` is called once all vote, and `on_news` after any exchange that has this engine's offer."""
        self.held, self.is_mixed = 0, False
        self.offers: list[Offer] | None = None
        self._core, self._load, self._on_news = core, load, on_news
        self._own = Offer()
        #: What the others see of it in a caller's pause, once it has loaded there and has no new offer.
        self._done = Offer()
        #: Whether the last exchange had an offer. The next then comes after one step.
        self._is_alert = False

    def is_stopped(self) -> bool:
        """Whether a caller has paused all engines. They can't vote then, so `resume` compares them."""
        return bool(self._core.ignore_start_dp_wave and not self._core.engines_running)

    def offer(self, offer: Offer) -> None:
        """Idle engines make no steps, so it starts them as a request would. Paused ones use their store."""
        if offer.ballot != self._own.ballot:
            self.offers = None
        self._own, core = offer, self._core
        if self.is_stopped():
            self._post(offer if offer.phase else self._done)
            keys = list(map(_key, range(core.dp_group.size())))
            if core.dp_store.check(keys):
                self.offers = [Offer(*json.loads(it)) for it in core.dp_store.multi_get(keys)]
        elif offer.phase and not (core.engines_running or core.ignore_start_dp_wave):
            core.engines_running = True
            if core.has_coordinator:
                core.output_queue.put_nowait((-1, EngineCoreOutputs(start_wave=core.current_wave)))

    def have_reached(self, phase: Phase) -> bool:
        """Whether all engines have come so far with the version that this one offers."""
        offers = self.offers or [Offer()]
        return all(it.ballot == self._own.ballot and it.phase >= phase for it in offers)

    def note_weights(self, held: int) -> None:
        self.held = held
        if self.is_stopped():
            self.is_mixed, self._done = False, self._own._replace(version=0)

    def end_step(self, call: functools.partial[bool]) -> bool:
        """Around vLLM's own vote on whether the engines make another step."""
        core, (_, has_requests) = self._core, call.args
        is_pausing = core.pending_pause or core.ignore_start_dp_wave
        goes_on = call.func(core, has_requests or ((self._own.phase or self.is_mixed) and not is_pausing))
        # These are the steps after which vLLM's cores wait for each other in any case.
        if self._is_alert or core.step_counter == 1 or core.step_counter % core.dp_sync_interval == 0:
            self._exchange()
            is_offering = self._own.phase
            if self.have_reached(Phase.VOTING):
                self._own = Offer()
                self._load()
                self._exchange()
            if is_offering:
                self._on_news()
        self._is_alert &= goes_on
        return goes_on

    def resume(self, call: Callable[[], None]) -> None:
        """Around the end of a caller's pause, in which vLLM's cores also wait for each other."""
        if was_stopped := self.is_stopped():
            self._done = Offer()
            self._post(self._done)
        call()
        if was_stopped:
            self._exchange()

    def _post(self, offer: Offer) -> None:
        self._core.dp_store.set(_key(self._core.dp_group.rank()), json.dumps(offer))

    def _exchange(self) -> None:
        group = self._core.dp_group
        rows = torch.zeros(group.size(), 1 + len(self._own), dtype=torch.int64, device="cpu")
        rows[group.rank()] = torch.tensor([self.held, *self._own], device="cpu")
        dist.all_reduce(rows, group=group)
        self.offers = [Offer(*it) for it in rows[:, 1:].tolist()]
        self._is_alert = any(it.phase for it in self.offers)
        was_mixed, self.is_mixed = self.is_mixed, len(set(rows[:, 0].tolist())) > 1
        if self.is_mixed and not was_mixed:
            logger.error("%s, so it answers no request until all have loaded one version", DIFFERENT)
            core = self._core
            core._send_abort_outputs(core.scheduler.finish_requests(None, RequestStatus.FINISHED_ABORTED))
            core.reset_prefix_cache()
