"""Has verl's client for partial rollouts report the step of an answer's last token. Importing this does it.

That client joins the parts of an answer, and takes each part for the work of one step's weights. Under a
follower, a part can span several.
"""

from __future__ import annotations

import functools
from contextvars import ContextVar
from typing import Any

from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient, LLMServerClient

_last_step: ContextVar[int | None] = ContextVar("reshard_last_step", default=None)
_their_part, _their_whole = LLMServerClient.generate, FullyAsyncLLMServerClient.generate


@functools.wraps(_their_part)
async def _part(*arguments: Any, **keywords: Any) -> Any:
    part = await _their_part(*arguments, **keywords)
    _last_step.set(part.extra_fields.get("max_global_steps"))
    return part


@functools.wraps(_their_whole)
async def _whole(*arguments: Any, **keywords: Any) -> Any:
    whole = await _their_whole(*arguments, **keywords)
    if (last := _last_step.get()) is not None:
        whole.extra_fields["max_global_steps"] = last
    return whole


LLMServerClient.generate, FullyAsyncLLMServerClient.generate = _part, _whole
