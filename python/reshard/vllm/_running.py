"""What a load does with the requests that a core is running."""

from __future__ import annotations

import functools
import os
import time
from typing import Any

from vllm.v1.core.sched.interface import PauseState
from vllm.v1.request import RequestStatus

import reshard

from ._caches import check_encoder_connector, clear_caches, keeping_connectors

#: The scheduler's method that says whether a waiting request may start in this step.
MAY_START = "_handle_blocked_waiting_request"


def recompute(core: Any) -> int:
    """Send the running requests back to the queue. Return how many tokens they had computed."""
    for request in core.scheduler.requests.values():
        # vLLM would still deliver what a step under way makes for one that it has just preempted itself.
        request.drop_stale_output |= request.num_stale_output_tokens > 0
    tokens = sum(min(it.num_computed_tokens, it.num_tokens) for it in core.scheduler.running)
    clear_caches(core)
    return tokens


def keep(core: Any) -> int:
    """Leave the running requests their KV cache, which no other may find. Return the tokens that it drops."""
    scheduler = core.scheduler
    others = [*keeping_connectors(scheduler.get_kv_connector()), scheduler.aux_output_connector]
    if (other := next((it for it in others if it is not None), None)) is not None:
        raise reshard.InvalidArgument(
            f"with running=keep, {type(other).__name__} would give later requests what the old weights have "
            "computed; use recompute or finish"
        )
    check_encoder_connector(scheduler.ec_connector)
    _end_steps(core)
    # A request in mid-prefill has no token that could name the old weights, so it begins again.
    unlabelled = [it for it in scheduler.running if not it.num_output_tokens]
    dropped = sum(it.num_computed_tokens for it in unlabelled)
    _send_back(scheduler, unlabelled)
    for pool in {it.block_pool for it in scheduler.kv_cache_manager.coordinator.single_type_managers}:
        pool.evict_blocks({it.block_id for it in pool.blocks if it.block_hash is not None})
    for request in scheduler.requests.values():
        if request.num_computed_tokens:
            _make_unique(request)
    core.reset_encoder_cache()
    return dropped


def recompute_for_adapter(core: Any, adapter_id: int) -> None:
    """After a swap. The adapter's requests have keys under which they would find the old one's blocks."""
    scheduler = core.scheduler

    def uses_it(request: Any) -> bool:
        return request.lora_request is not None and request.lora_request.lora_int_id == adapter_id

    _send_back(scheduler, list(filter(uses_it, scheduler.running)))
    for request in filter(uses_it, scheduler.requests.values()):
        _make_unique(request)
        request.block_hashes[:] = _unique(request.block_hashes)


def _send_back(scheduler: Any, requests: list[Any]) -> None:
    for request in reversed(requests):
        scheduler.running.remove(request)
        scheduler._preempt_request(request, time.monotonic(), drop_stale_output=True)


def _end_steps(core: Any) -> None:
    """A step gets its label when the core takes its tokens, so none may be under way across a load."""
    before = core.scheduler.pause_state
    if core.batch_queue:
        if not hasattr(core, "_process_engine_step"):
            raise reshard.InvalidArgument("running=keep needs an engine whose core has its own process")
        core.scheduler.set_pause_state(PauseState.PAUSED_ALL)
        try:
            while core.batch_queue:
                core._process_engine_step()
        finally:
            core.scheduler.set_pause_state(before)


def _make_unique(request: Any) -> None:
    """Give its blocks hashes that no other request has. Those to come depend on the old weights too."""
    theirs = request._block_hasher
    if theirs is None or isinstance(theirs, _UniqueHashes):
        return
    request.block_hashes[:] = _unique(request.block_hashes)
    request._block_hasher = _UniqueHashes(theirs)


class _UniqueHashes:
    def __init__(self, theirs: Any) -> None:
        self._theirs = theirs

    def __call__(self, request: Any) -> list[bytes]:
        return _unique(self._theirs(request))


def _unique(hashes: list[bytes]) -> list[bytes]:
    if not hashes:
        return hashes
    noise = os.urandom((size := len(hashes[0])) * len(hashes))
    return [noise[at : at + size] for at in range(0, len(noise), size)]


class Finishing:
    """Lets the requests that have begun end, while the others wait.

    vLLM's own pause for that would also keep back a request that it has preempted for lack of memory.
    """

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler

    def hold(self) -> bool:
        """Return whether any has yet to end."""
        scheduler = self._scheduler
        may_start = functools.partial(getattr(type(scheduler), MAY_START), scheduler)
        setattr(scheduler, MAY_START, lambda it: _has_begun(it) and may_start(it))
        preempted = (it for it in scheduler.requests.values() if it.status == RequestStatus.PREEMPTED)
        if not (scheduler.running or any(map(_has_begun, preempted))):
            return False
        if scheduler.pause_state == PauseState.PAUSED_ALL or (
            scheduler.pause_state == PauseState.PAUSED_NEW and not scheduler.running
        ):
            raise reshard.Conflict("the engine is paused, so its requests can't finish; resume it")
        return True

    def release(self) -> None:
        vars(self._scheduler).pop(MAY_START, None)


def _has_begun(request: Any) -> bool:
    return bool(request.num_output_tokens or request.num_computed_tokens)
