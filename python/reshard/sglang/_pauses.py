"""Keeps a load's pause and a user's apart, in each scheduler, which runs only while it has neither.

A load's pause passes the HTTP processes by, since they have one flag for all pauses.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from sglang.srt.managers import io_struct
from sglang.srt.managers.io_struct import ContinueGenerationReqInput, PauseGenerationReqInput
from sglang.srt.runtime_context import get_disagg

from ._calls import ReshardCall

#: The `rid` of a load's requests.
LOAD = "reshard-load"
#: These wait for the end of a load's pause, since they could start work that keeps the cache from a flush.
NEW_WORK = (
    io_struct.BatchTokenizedEmbeddingReqInput,
    io_struct.BatchTokenizedGenerateReqInput,
    io_struct.TokenizedEmbeddingReqInput,
    io_struct.TokenizedGenerateReqInput,
)


def add_requests(state: Any, received: list[Any], **keywords: Any) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Put SGLang's own request before each of our calls for one, so that a pipeline drains before a pause."""
    requests: list[Any] = []
    held: list[Any] | None = getattr(state, "reshard_held", None)
    holds_all: bool = getattr(state, "reshard_holds_all", False)
    for it in received:
        method = it.method if isinstance(it, ReshardCall) else None
        if method == "pause":
            requests.append(
                PauseGenerationReqInput(rid=LOAD, mode="in_place" if it.arguments == ("keep",) else "retract")
            )
            held, holds_all = held or [], True
        elif method == "hold":
            held, holds_all = held or [], it.arguments == ("finish",)
        elif method == "resume":
            requests += [ContinueGenerationReqInput(rid=LOAD, torch_empty_cache=False), *(held or ())]
            held = None
        elif held is not None and isinstance(it, NEW_WORK) and (holds_all or not _is_plain(it)):
            held.append(it)
            continue
        elif held and isinstance(it, io_struct.AbortReq):
            # It may name a request that is held.
            held.append(it)
        requests.append(it)
    state.reshard_held, state.reshard_holds_all = held, holds_all
    return (state, requests), keywords


def _is_plain(request: Any) -> bool:
    """Whether it can't become one of `Requests.unresumable`."""
    if isinstance(request, io_struct.BatchTokenizedGenerateReqInput):
        return all(map(_is_plain, request.batch))
    if not isinstance(request, io_struct.TokenizedGenerateReqInput):
        return True
    is_decoder = get_disagg().disaggregation_mode == "decode"
    return not is_decoder and request.input_embeds is None and (request.sampling_params.beam_width or 1) == 1


def pause(theirs: Callable[..., None], scheduler: Any, request: Any) -> None:
    pausers = _pausers(scheduler)
    # A user's pause in place keeps its requests' caches.
    if request.rid != LOAD or not pausers:
        theirs(scheduler, request)
    pausers.add(_pauser(request))


def resume(theirs: Callable[..., None], scheduler: Any, request: Any) -> None:
    pausers = _pausers(scheduler)
    pausers.discard(_pauser(request))
    if not pausers:
        theirs(scheduler, request)


def is_drained(theirs: bool, scheduler: Any) -> bool:
    """A pause in place may find a request between its prefill and its first step of a pipeline.

    SGLang overlooks such a request, takes its memory for a leak, and exits.
    """
    batches = filter(None, getattr(scheduler, "last_mbs", ()))
    return theirs and not any(it.kv.holds_kv and not it.finished() for own in batches for it in own.reqs)


def is_paused_by_user(scheduler: Any) -> bool:
    return bool(_pausers(scheduler) - {LOAD})


def _pauser(request: Any) -> str:
    return LOAD if request.rid == LOAD else "user"


def _pausers(scheduler: Any) -> set[str]:
    pausers: set[str] = vars(scheduler).setdefault("_reshard_pausers", set())
    return pausers
