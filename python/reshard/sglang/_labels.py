"""Has every answer carry the label of the weights that made it.

SGLang's scheduler labels only a generation's last chunk. Anything else would get the label that its HTTP
process has when it arrives there.
"""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from sglang.srt.managers.io_struct import BatchEmbeddingOutput
from sglang.srt.runtime_context import get_serving
from sglang.srt.utils.weight_versions import compute_weight_version_spans

LABEL = "weight_version"

#: That of the embeddings which an HTTP process is handing out.
_BATCH_LABEL: ContextVar[str | None] = ContextVar("reshard_label", default=None)


def label_chunk(_: None, chunks: Any, *, req: Any) -> None:
    """In the scheduler, after it has put a request's new tokens in the next message, or held them back."""
    if req.stream and chunks.rids and chunks.rids[-1] == req.rid and chunks.weight_versions[-1] is None:
        chunks.weight_versions[-1] = compute_weight_version_spans(
            req.weight_version_events, chunks.current_weight_version, req.send_token_offset
        )


def label_embeddings(_: Any, output: Any, *__: Any, **___: Any) -> None:
    """In the scheduler, before it sends a message. Only the reasons in this one have room for a label."""
    if isinstance(output, BatchEmbeddingOutput):
        for reason in output.finished_reasons:
            reason[LABEL] = get_serving().weight_version


async def hand_out(theirs: Callable[..., Any], manager: Any, output: Any) -> None:
    reasons = output.finished_reasons if isinstance(output, BatchEmbeddingOutput) else ()
    labels = [reason.pop(LABEL, None) for reason in reasons if reason]
    before = _BATCH_LABEL.set(labels[0] if labels else None)
    try:
        await theirs(manager, output)
    finally:
        _BATCH_LABEL.reset(before)


def setting(_: Any, __: Any, name: str) -> str | None:
    """After an HTTP process has looked up a setting. None keeps what it has found."""
    return _BATCH_LABEL.get() if name == LABEL else None
