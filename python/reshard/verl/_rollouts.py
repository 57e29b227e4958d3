"""Has verl's client for partial rollouts report the steps of an answer's first and last tokens, on import.

That client joins the parts of an answer, and takes each part for the work of one step's weights. Under a
follower, a part can span several, and one that was aborted with no token is the work of none.
"""

from __future__ import annotations

import functools
from contextvars import ContextVar
from typing import Any

from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient, LLMServerClient

#: The labels of those parts of the present answer that have tokens.
_labels: ContextVar[list[dict[str, Any]]] = ContextVar("reshard_labels")
_their_part, _their_whole = LLMServerClient.generate, FullyAsyncLLMServerClient.generate


@functools.wraps(_their_part)
async def _part(*arguments: Any, **keywords: Any) -> Any:
    part = await _their_part(*arguments, **keywords)
    if part.token_ids:
        _labels.get([]).append(part.extra_fields)
    return part


@functools.wraps(_their_whole)
async def _whole(*arguments: Any, **keywords: Any) -> Any:
    labels: list[dict[str, Any]] = []
    _labels.set(labels)
    whole = await _their_whole(*arguments, **keywords)
    if labels:
        whole.extra_fields["min_global_steps"] = labels[0]["min_global_steps"]
        whole.extra_fields["max_global_steps"] = labels[-1]["max_global_steps"]
    return whole


LLMServerClient.generate, FullyAsyncLLMServerClient.generate = _part, _whole
