"""Has `return_weight_versions` work on every route. vLLM itself heeds it only for completions and chat."""

from __future__ import annotations

import functools
import re
from contextvars import ContextVar
from typing import Any
from weakref import WeakValueDictionary

from reshard._engines.answers import Labelling
from reshard._engines.asgi import App, Receive, Scope, Send, route_of

LABELLED_BY_VLLM = frozenset({"/v1/completions", "/v1/chat/completions"})
#: Inside a prompt the quotes would be escaped.
ASKS = re.compile(rb'"return_weight_versions"\s*:\s*true')
#: A body comes in parts, and this much of each is searched again with the next.
OVERLAP_BYTES = 256
#: In the id of a request that adds one token to a beam. Nothing says which choice gets it, if any does.
BEAMS_STEP = re.compile(r"-[0-9a-f]{16,}-beam-\d+")


class _Spans(list[dict[str, Any]]):
    """The versions that have run one sequence. An embedding has no tokens, so its span has no bounds."""

    def add(self, version: str, output: Any) -> None:
        if output.pooling_output is not None:
            self.append({"version": version})
        elif output.new_token_ids:
            if not self or self[-1]["version"] != version:
                end = self[-1]["end"] if self else 0
                self.append({"version": version, "start": end, "end": end})
            self[-1]["end"] += len(output.new_token_ids)


class _Request:
    def __init__(self, receive: Receive) -> None:
        self.asks, self.sequences = False, list[_Spans]()
        self._receive, self._tail = receive, b""

    async def receive(self) -> Scope:
        text = self._tail + (message := await self._receive()).get("body", b"")
        self.asks, self._tail = self.asks or bool(ASKS.search(text)), text[-OVERLAP_BYTES:]
        return message

    def labels(self) -> dict[str, Any]:
        spans = [{"index": index, **it} for index, spans in enumerate(self.sequences) for it in spans]
        return {"weight_versions": spans} if spans else {}


_REQUEST: ContextVar[_Request | None] = ContextVar("reshard_labelled_request", default=None)
#: By the engine's ids, the sequences of the open requests that ask.
_asked: WeakValueDictionary[str, _Spans] = WeakValueDictionary()


class Labels:
    """ASGI middleware, which every server with this back end gets."""

    def __init__(self, app: App) -> None:
        self._app = app
        _watch_outputs()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http" or route_of(scope) in LABELLED_BY_VLLM:
            # A connection's next request may start with this one's context.
            _REQUEST.set(None)
            return await self._app(scope, receive, send)
        _REQUEST.set(request := _Request(receive))
        await self._app(scope, request.receive, Labelling(send, request.labels))


@functools.cache
def _watch_outputs() -> None:
    from vllm.v1.engine.output_processor import OutputProcessor

    add, process = OutputProcessor.add_request, OutputProcessor.process_outputs

    @functools.wraps(add)
    def add_request(self: Any, request: Any, *more: Any, **options: Any) -> Any:
        if (asker := _REQUEST.get()) is not None and asker.asks and not BEAMS_STEP.search(request.request_id):
            asker.sequences.append(_asked.setdefault(request.request_id, _Spans()))
        return add(self, request, *more, **options)

    @functools.wraps(process)
    def process_outputs(self: Any, outputs: Any, *more: Any, **options: Any) -> Any:
        if _asked and (version := options.get("weight_version")) is not None:
            for output in outputs:
                if (spans := _asked.get(output.request_id)) is not None:
                    spans.add(version, output)
        return process(self, outputs, *more, **options)

    OutputProcessor.add_request, OutputProcessor.process_outputs = add_request, process_outputs
