"""Has every answer carry the label of the weights that made it.

SGLang's scheduler labels only a generation's last chunk. Anything else would get the label that its HTTP
process has when it arrives there. Each label leaves the scheduler as a tag, which has its step too.
"""

from __future__ import annotations

from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

from sglang.srt.managers.io_struct import BatchEmbeddingOutput
from sglang.srt.runtime_context import get_serving
from sglang.srt.utils.weight_versions import WeightVersionSpan, compute_weight_version_spans

from reshard._engines import first_tokens
from reshard._engines.answers import SPANS
from reshard._engines.least_step import RECORD, Gate, Weights, weights_of

LABEL, STEP, PREFILL_SPANS = "weight_version", "weight_step", "prefill_weight_versions"
#: A request that outlasts this many loads no longer knows the steps of its first tokens.
TAGS_KEPT = 4096

GATE = Gate()
#: In a scheduler, the tags of the labels that it has loaded, oldest first.
_tags: dict[str, str] = {}
#: That of the embeddings which an HTTP process is handing out.
_BATCH_LABEL: ContextVar[str | None] = ContextVar("reshard_label", default=None)


def note_load(model: str, label: str, step: int | None) -> None:
    _tags.pop(label, None)
    _tags[label] = Weights(label, step, step, model=model).tag()
    if len(_tags) > TAGS_KEPT:
        del _tags[next(iter(_tags))]


def forget_loads() -> None:
    """SGLang's own updates may give other weights any of those labels."""
    _tags.clear()


def tag_of(label: str) -> str:
    return _tags.get(label, label)


def label_chunk(_: None, chunks: Any, *, req: Any) -> None:
    """In the scheduler, after it has put a request's new tokens in the next message, or held them back."""
    first_tokens.note(chunks.current_weight_version)
    if req.stream and chunks.rids and chunks.rids[-1] == req.rid and chunks.weight_versions[-1] is None:
        chunks.weight_versions[-1] = compute_weight_version_spans(
            req.weight_version_events, chunks.current_weight_version, req.send_token_offset
        )


def tag_output(_: Any, output: Any, *__: Any, **___: Any) -> None:
    """In the scheduler, before it sends a message. Of embeddings, only the reasons have room for a label."""
    if isinstance(output, BatchEmbeddingOutput):
        for reason in output.finished_reasons:
            reason[LABEL] = tag_of(get_serving().weight_version)
    for field in (SPANS, PREFILL_SPANS):
        if spans := getattr(output, field, None):
            setattr(output, field, _tagged(spans))


def _tagged(spans: Any) -> Any:
    """A span, or a list of them or of such lists. A request keeps some of its own, so these are new."""
    if isinstance(spans, WeightVersionSpan):
        return WeightVersionSpan(version=tag_of(spans.version), start=spans.start, end=spans.end)
    return spans and list(map(_tagged, spans))


def untag(info: dict[str, Any]) -> None:
    """In an HTTP process, turn the tags in a result's `meta_info` into labels and steps."""
    record = RECORD.get()

    def unpack(fields: dict[str, Any], label: str, step: str) -> Weights:
        fields[label], found, *_ = weights = weights_of(fields[label])
        if found is not None:
            fields[step] = found
        if record is not None:
            record.note(weights)
        return weights

    for span in (*info.get(PREFILL_SPANS, ()), *info.get(SPANS, ())):
        unpack(span, "version", "step")
    if LABEL in info:
        GATE.see(unpack(info, LABEL, STEP))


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
