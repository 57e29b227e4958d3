"""A prompt that another server has computed is taken only if that had the same weights.

Its label travels in `kv_transfer_params`, which a router copies from that answer to this request.
"""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

from reshard._engines.allowances import VARIABLE, is_allowed

from ._caches import hands_over
from ._log import logger

KEY = "reshard_weights"
#: With this word an operator takes prompts that have no label, as when a router asks both servers at once.
UNLABELLED = "prefill=unknown"
#: The label of a request that `running=keep` has carried across a load. No engine has it.
MIXED = "mixed"


def watch_prefills(scheduler: Any, tag: Callable[[], str | None]) -> None:
    """`tag` gives that of the engine's present weights, or None for those that it started with."""
    if hands_over(connector := scheduler.get_kv_connector()):
        connector.get_num_new_matched_tokens = functools.partial(
            _match, connector.get_num_new_matched_tokens, tag
        )
        scheduler._connector_finished = functools.partial(_finish, scheduler._connector_finished, tag)


def _match(theirs: Callable[..., Any], tag: Callable[[], str | None], request: Any, *more: Any) -> Any:
    """vLLM asks whenever a request starts with no KV cache. With 0 tokens, the other's blocks are freed."""
    request._reshard_started_with, given = tag(), request.kv_transfer_params or {}
    is_remote = given.get("do_remote_prefill") or given.get("remote_block_ids")
    matched = theirs(request, *more)
    if not is_remote or given.get(KEY) == tag() or (KEY not in given and is_allowed(UNLABELLED)):
        return matched
    if KEY not in given:
        _warn_of_no_label()
    return 0, False


def _finish(theirs: Callable[..., Any], tag: Callable[[], str | None], request: Any) -> Any:
    is_held, given = theirs(request)
    if given:
        given[KEY] = tag() if getattr(request, "_reshard_started_with", None) == tag() else MIXED
    return is_held, given


@functools.cache
def _warn_of_no_label() -> None:
    logger.warning(
        f"prompts from another server are computed again here, since their kv_transfer_params lack {KEY}; "
        f"have the router pass on those of its answer, or take any weights' with {VARIABLE}={UNLABELLED}"
    )
