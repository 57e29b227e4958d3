"""Keeps a load's pause and a user's apart, in each scheduler, which runs only while it has neither.

A load's pause passes the HTTP processes by, since they have one flag for all pauses.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from sglang.srt.managers.io_struct import ContinueGenerationReqInput, PauseGenerationReqInput

from ._calls import ReshardCall

#: The `rid` of a load's requests.
LOAD = "reshard-load"


def add_requests(state: Any, received: list[Any], **keywords: Any) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Put SGLang's own request before each of our calls for one, so that a pipeline drains before a pause."""
    requests = []
    for it in received:
        if isinstance(it, ReshardCall) and it.method == "pause":
            requests.append(PauseGenerationReqInput(rid=LOAD, mode="retract"))
        elif isinstance(it, ReshardCall) and it.method == "resume":
            requests.append(ContinueGenerationReqInput(rid=LOAD, torch_empty_cache=False))
        requests.append(it)
    return (state, requests), keywords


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


def _pauser(request: Any) -> str:
    return LOAD if request.rid == LOAD else "user"


def _pausers(scheduler: Any) -> set[str]:
    pausers: set[str] = vars(scheduler).setdefault("_reshard_pausers", set())
    return pausers
