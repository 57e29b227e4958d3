"""Has an answer or chunk on any route name the versions of all its choices.

SGLang labels a completion or a chat as its first choice, and streams and most other routes not at all.
"""

from __future__ import annotations

import contextlib
import json
from collections.abc import AsyncGenerator, Callable, Mapping
from contextvars import ContextVar
from typing import Any, TypeAlias

from sglang.srt.entrypoints.openai.protocol import EmbeddingResponse
from sglang.srt.utils.weight_versions import build_endpoint_weight_version_metadata

from reshard._engines.answers import SPANS, Labelling, Labels
from reshard._engines.asgi import Scope, Send, route_of
from reshard._engines.stored import labels_for

from ._labels import LABEL, PREFILL_SPANS, STEP, untag

#: The latest `meta_info` of each choice, by its index.
Choices: TypeAlias = dict[int, Mapping[str, Any]]

#: By the `id` of each open stream's request.
_streams: dict[int, Choices] = {}
#: These routes' answers have their labels in `meta_info` or in `metadata`.
HAVE_A_PLACE = frozenset(
    {"/generate", "/encode", "/classify", "/v1/completions", "/v1/chat/completions", "/v1/embeddings"}
)
#: On any other route, the latest `meta_info` of each sequence that the HTTP request has run, by its id.
_RESULTS: ContextVar[dict[str, Mapping[str, Any]] | None] = ContextVar("reshard_results", default=None)


class _LabelledEmbeddings(EmbeddingResponse):
    metadata: dict[str, Any]


def labelling(scope: Scope, send: Send) -> Send:
    """Begin a request, and give its `send`."""
    if route_of(scope) in HAVE_A_PLACE:
        # A connection's next request may start with this one's context.
        _RESULTS.set(None)
        return send
    _RESULTS.set({})
    return Labelling(send, labels_for(scope, _current_labels))


def _current_labels() -> Labels:
    results = _RESULTS.get()
    return lambda: _of_all(dict(enumerate(results.values()))) if results else {}


def label_answer(answer: Any, _: Any, __: Any, results: list[Any], *___: Any, **____: Any) -> None:
    answer.metadata = _of_all(_choices(results))


def label_embeddings(answer: Any, _: Any, results: list[Any], *__: Any) -> Any:
    return _LabelledEmbeddings.model_construct(**vars(answer), metadata=_of_all(_choices(results)))


async def label_stream(
    theirs: Callable[..., AsyncGenerator[str]], route: Any, request: Any, *more: Any, **options: Any
) -> AsyncGenerator[str]:
    choices = _streams.setdefault(id(request), {})
    try:
        async with contextlib.aclosing(theirs(route, request, *more, **options)) as events:
            async for event in events:
                yield _labelled(event, choices)
    finally:
        _streams.pop(id(request), None)


def watch(results: AsyncGenerator[Any], _: Any, obj: Any, *__: Any, **___: Any) -> AsyncGenerator[Any]:
    """After a request has gone to the HTTP process's manager. SGLang calls it `obj`."""
    results = _untagged(results)
    if (collected := _RESULTS.get()) is not None:
        results = _collected(results, collected)
    return _noted(results, _streams[id(obj)]) if id(obj) in _streams else results


async def _untagged(results: AsyncGenerator[Any]) -> AsyncGenerator[Any]:
    async with contextlib.aclosing(results):
        async for result in results:
            for it in result if isinstance(result, list) else [result]:
                untag(it["meta_info"])
            yield result


async def _collected(
    results: AsyncGenerator[Any], infos: dict[str, Mapping[str, Any]]
) -> AsyncGenerator[Any]:
    async with contextlib.aclosing(results):
        async for result in results:
            for it in result if isinstance(result, list) else [result]:
                if LABEL in (info := it["meta_info"]):
                    infos[info["id"]] = info
            yield result


async def _noted(results: AsyncGenerator[Any], choices: Choices) -> AsyncGenerator[Any]:
    async with contextlib.aclosing(results):
        async for result in results:
            choices[result.get("index", 0)] = result["meta_info"]
            yield result


def _labelled(event: str, choices: Choices) -> str:
    head, _, data = event.partition("data: ")
    if not (choices and data.startswith("{") and "choices" in (chunk := json.loads(data))):
        return event
    own = {it["index"]: choices[it["index"]] for it in chunk["choices"] if it["index"] in choices}
    # A chunk without a choice, such as that of the usage, is about the whole answer.
    chunk["metadata"] = _of_all(own or choices)
    return f"{head}data: {json.dumps(chunk, ensure_ascii=False, separators=(',', ':'))}\n\n"


def _choices(results: list[Any]) -> Choices:
    return {index: it["meta_info"] for index, it in enumerate(results)}


def _step(info: Mapping[str, Any], key: str) -> dict[str, int]:
    return {key: info[STEP]} if STEP in info else {}


def _of_all(choices: Choices) -> dict[str, Any]:
    """With several choices, each span says whose it is, and the label is that of the last to end."""
    last = max(choices.values(), key=lambda it: it.get("e2e_latency", 0))
    labels: dict[str, Any] = build_endpoint_weight_version_metadata(last) | _step(last, STEP)
    if len(choices) > 1:
        # An embedding has no tokens, so its one span has no bounds.
        spanned = {
            index: {SPANS: [{"version": it[LABEL], **_step(it, "step")}], **it}
            for index, it in sorted(choices.items())
        }
        for key in {SPANS} | labels.keys() & {PREFILL_SPANS}:
            labels[key] = [{"index": at, **span} for at, it in spanned.items() for span in it.get(key, ())]
    return labels
