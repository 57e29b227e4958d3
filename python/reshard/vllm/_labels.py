"""Has `return_weight_versions` work on every route, names the steps, and holds answers to a least step.

vLLM itself heeds it only for completions and chat.
"""

from __future__ import annotations

import dataclasses
import functools
import itertools
import re
from contextvars import ContextVar
from http import HTTPStatus
from typing import Any
from weakref import WeakValueDictionary

from reshard._engines import answers, first_tokens
from reshard._engines.asgi import App, Receive, Scope, Send, reply, route_of
from reshard._engines.least_step import RECORD, Gate, Record, Weights, weights_of
from reshard._engines.stored import labels_for

LABELLED_BY_VLLM = frozenset({"/v1/completions", "/v1/chat/completions"})
#: The header with which a trainer demands a `--logprobs-mode`.
LOGPROBS = "x-reshard-logprobs-mode"
#: In JSON, or in a form with a recording. Inside a prompt the quotes would be escaped.
ASKS = re.compile(rb'"return_weight_versions"(\s*:\s*true|\r\n(.+\r\n)?\r\n[Tt]rue)')
#: A body comes in parts, and this much of each is searched again with the next.
OVERLAP_BYTES = 256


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
        self.asks = False
        #: In the order in which they began, each of the engine's requests by itself, or a search's choices.
        self.sequences: list[list[_Spans]] = []
        self._receive, self._tail = receive, b""

    async def receive(self) -> Scope:
        message = await self._receive()
        text = self._tail + (message.get("body") or (message.get("text") or "").encode())
        self.asks, self._tail = self.asks or bool(ASKS.search(text)), text[-OVERLAP_BYTES:]
        return message


def _current_labels() -> answers.Labels:
    """They may be stored, so they don't keep the request and its connection."""
    sequences, record = request.sequences if (request := _REQUEST.get()) else [], RECORD.get() or Record()

    def labels() -> dict[str, Any]:
        spans = [{"index": at, **it} for at, own in enumerate(itertools.chain(*sequences)) for it in own]
        return {answers.SPANS: list(map(record.named, spans))} if spans else {}

    return labels


_REQUEST: ContextVar[_Request | None] = ContextVar("reshard_labelled_request", default=None)
#: By the engine's ids, the sequences of the open requests that ask.
_asked: WeakValueDictionary[str, _Spans] = WeakValueDictionary()
#: The same for the records of all open requests.
_records: WeakValueDictionary[str, Record] = WeakValueDictionary()
GATE = Gate()


class Labels:
    """ASGI middleware, which every server with this back end gets."""

    def __init__(self, app: App) -> None:
        self._app = app
        _watch_beams()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def ask() -> list[Weights]:
            return list(map(weights_of, await scope["app"].state.engine_client.collective_rpc("reshard_tag")))

        if scope["type"] == "lifespan":
            return await self._app(scope, receive, send)
        mode = dict(scope["headers"]).get(LOGPROBS.encode(), b"").decode(errors="replace")
        if mode and mode != (own := scope["app"].state.engine_client.model_config.logprobs_mode):
            message = f"this replica gives {own}; start it with --logprobs-mode {mode}"
            return await reply(send, HTTPStatus.BAD_REQUEST, {"error": {"message": message}})
        await GATE.serve(self._labelled, ask, scope, receive, send)

    async def _labelled(self, scope: Scope, receive: Receive, send: Send) -> None:
        # A connection's next request may start with this one's context, so each sets it.
        _REQUEST.set(request := None if route_of(scope) in LABELLED_BY_VLLM else _Request(receive))
        send = answers.Labelling(send, labels_for(scope, _current_labels), (RECORD.get() or Record()).steps)
        await self._app(scope, receive if request is None else request.receive, send)


@functools.cache
def watch_outputs() -> None:
    """For every front end, with a server or without: a core sends a tag in its label's place."""
    from vllm.v1.engine.output_processor import OutputProcessor

    add, process = OutputProcessor.add_request, OutputProcessor.process_outputs

    @functools.wraps(add)
    def add_request(self: Any, request: Any, *more: Any, **options: Any) -> Any:
        # A request whose input is a stream is added again with each part.
        if (asker := _REQUEST.get()) is not None and asker.asks and request.request_id not in _asked:
            asker.sequences.append([_asked.setdefault(request.request_id, _Spans())])
        if (record := RECORD.get()) is not None:
            _records[request.request_id] = record
        return add(self, request, *more, **options)

    @functools.wraps(process)
    def process_outputs(self: Any, outputs: Any, *more: Any, **options: Any) -> Any:
        if (tag := options.get("weight_version")) is not None:
            GATE.see(weights := weights_of(tag))
            options["weight_version"] = weights.label
            if any(it.new_token_ids for it in outputs):
                first_tokens.note(weights.label)
            for output in outputs:
                if (record := _records.get(output.request_id)) is not None:
                    record.note(weights)
                if _asked and (spans := _asked.get(output.request_id)) is not None:
                    spans.add(weights.label, output)
        return process(self, outputs, *more, **options)

    OutputProcessor.add_request, OutputProcessor.process_outputs = add_request, process_outputs


@functools.cache
def _watch_beams() -> None:
    from vllm.entrypoints.generate.beam_search.online import BeamSearchOnlineMixin

    from ._beams import with_spans

    theirs = BeamSearchOnlineMixin.beam_search

    @functools.wraps(theirs)
    def beam_search(self: Any, *arguments: Any, **options: Any) -> Any:
        choices: list[_Spans] = []
        if (asker := _REQUEST.get()) is not None and asker.asks:
            asker.sequences.append(choices)
        return with_spans(
            lambda route: theirs(route, *arguments, **options),
            self,
            before_step=lambda: _REQUEST.set(None),
            note=lambda spans: choices.append(_Spans(map(dataclasses.asdict, spans))),
        )

    BeamSearchOnlineMixin.beam_search = beam_search
