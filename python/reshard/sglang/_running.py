"""What a load does with the requests that a scheduler is running."""

from __future__ import annotations

import secrets
from collections.abc import Callable
from typing import Any

from sglang.srt.disaggregation.utils import DisaggregationMode
from sglang.srt.managers.mm_schedule import clear_mm_embedding_cache

import reshard
from reshard._engines.allowances import refuse_outside_cache


class Requests:
    """One scheduler's requests, across loads."""

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        #: Whether requests that haven't begun stay in the queue.
        self.is_finishing = False
        #: What ends each new request's key in the prefix cache, while that has older weights' prefixes.
        self.suffix = ""
        #: The results that a load has taken, and that the scheduler's loop still expects.
        self.taken: list[Any] = []
        #: The tokens whose KV cache the present pause has dropped.
        self.dropped_tokens = 0

    def begun(self) -> list[Any]:
        return [it for it in self._all() if it.kv.holds_kv or it.output_ids]

    def unresumable(self) -> list[Any]:
        """Those that SGLang would abort, now or after their next step, if it had to compute them again."""
        is_decoder = self._scheduler.disaggregation_mode == DisaggregationMode.DECODE
        return [
            it
            for it in self._all()
            if it.beam_group is not None
            or it.input_embeds is not None
            or (is_decoder and not it.resumable_by_rebootstrap)
        ]

    def computed_tokens(self) -> int:
        return sum(it.kv.kv_committed_len for it in self._all() if it.kv.holds_kv)

    def check_storage(self) -> None:
        """Another replica may fill it again, after `flush` has cleared it."""
        if self._has_storage():
            name = "LMCache" if self._scheduler.enable_lmcache else "HiCacheStorage"
            refuse_outside_cache(name, "serve without LMCache and --hicache-storage-backend")

    def flush(self) -> None:
        """Drop all caches. No request may have any."""
        scheduler = self._scheduler
        # Requests that wait for a grammar have no KV cache, and only a step would take them off this queue.
        grammars = scheduler.grammar_manager
        waiting, grammars.grammar_queue = grammars.grammar_queue, []
        try:
            is_flushed = scheduler.flush_cache(empty_cache=False)
        finally:
            grammars.grammar_queue = waiting
        if not is_flushed:
            raise reshard.Unavailable(
                "SGLang can't drop its KV cache now, as during a transfer of it or a pause with "
                "mode=in_place, so it keeps its weights"
            )
        if self._has_storage() and not scheduler.tree_cache.clear_storage_backend():
            raise reshard.Unavailable("SGLang can't clear its KV cache's storage, so it keeps its weights")
        self.suffix = ""

    def keep(self) -> None:
        """Leave the running requests their KV cache, under keys that no later request has."""
        scheduler = self._scheduler
        for is_used, what in (
            (self._has_storage(), "a KV cache's storage"),
            (scheduler.disaggregation_mode != DisaggregationMode.NULL, "disaggregation"),
            (scheduler.session_controller.sessions, "an open session"),
        ):
            if is_used:
                raise reshard.InvalidArgument(
                    f"with running=keep, {what} would give later requests what the old weights have "
                    "computed; use recompute or finish"
                )
        # A step's tokens get their label when the scheduler takes them.
        for step in scheduler.inflight_steps:
            if not any(step.result is it for it in self.taken):
                scheduler.process_batch_result(step.batch, step.result)
                self.taken.append(step.result)
        # A request in mid-prefill has no token that could name the old weights, so it begins again.
        scheduler._retract_batches([])
        old, self.suffix = self.suffix, f"|weights={secrets.token_hex(8)}"
        for it in self._all():
            if not it.kv.holds_kv:
                it.extra_key = (it.extra_key or "").removesuffix(old) + self.suffix
        clear_mm_embedding_cache()

    def _all(self) -> list[Any]:
        return [it for own in self._scheduler.request_lists().values() for it in own if not it.finished()]

    def _has_storage(self) -> bool:
        return bool(self._scheduler.enable_hicache_storage or self._scheduler.enable_lmcache)


def count_dropped(theirs: Callable[..., None], scheduler: Any, batches: Any) -> None:
    """Around the sending of requests back to the queue."""
    requests = scheduler.reshard.rank.requests
    before = requests.computed_tokens()
    theirs(scheduler, batches)
    requests.dropped_tokens += before - requests.computed_tokens()


def name_weights(_: None, scheduler: Any, req: Any) -> None:
    """After the scheduler has given a new request its key in the prefix cache."""
    if suffix := scheduler.reshard.rank.requests.suffix:
        req.extra_key = (req.extra_key or "") + suffix


def take_once(theirs: Callable[..., None], scheduler: Any, batch: Any, result: Any) -> None:
    taken = scheduler.reshard.rank.requests.taken
    if taken and result is taken[0]:
        del taken[0]
    else:
        theirs(scheduler, batch, result)


def admit(theirs: Callable[..., Any], scheduler: Any, *, running_batch: Any, **more: Any) -> Any:
    """A request that has begun may need another prefill, and others may then begin beside it."""
    is_closed = scheduler.reshard.rank.requests.is_finishing and scheduler.chunked_req is None
    if is_closed and not any(it.output_ids for it in scheduler.waiting_queue):
        return None, running_batch
    return theirs(scheduler, running_batch=running_batch, **more)
