"""Adds the versions that made an answer to its JSON, or else to its headers, whatever its route."""

from __future__ import annotations

import json
import re
from collections.abc import Callable
from typing import Any, TypeAlias

from .asgi import Scope, Send

WHOLE, EVENTS, LINES = b"application/json", b"text/event-stream", b"application/x-ndjson"
SPANS, HEADER, STEPS_HEADER = "weight_versions", b"x-weight-versions", b"x-weight-steps"
#: The spans that an engine itself writes, and the start of one. Inside a string the quotes would be escaped.
OWN_SPANS = re.compile(rb'"weight_versions":\[[^\]]*\]')
OWN_SPAN = re.compile(rb'\{"version":"([0-9]+)",(?="start":)')
#: Gives the fields to add, or none before the model ran.
Labels: TypeAlias = Callable[[], dict[str, Any]]


class Labelling:
    """Stands in for the `send` of one request or WebSocket.

    `steps` has the versions' steps by the time that they are sent, if the engine's own spans lack them.
    """

    def __init__(self, send: Send, labels: Labels, steps: dict[str, int] | None = None) -> None:
        self._send, self._labels, self._steps = send, labels, steps
        #: The headers of a whole answer, which wait for its length.
        self._start: Scope | None = None
        self._is_stream = False
        self._unsent = b""

    async def __call__(self, message: Scope) -> None:
        if message["type"] == "http.response.start":
            headers = dict(message.get("headers", ()))
            kind = b"" if b"content-encoding" in headers else headers.get(b"content-type", b"")
            self._is_stream = kind.startswith((EVENTS, LINES))
            if kind.startswith(WHOLE) and (self._steps or self._labels()):
                self._start = message
                return
            if not self._is_stream and (labels := self._labels()):
                message = {**message, "headers": [*message.get("headers", ()), *_headers(_versions(labels))]}
        elif message["type"] == "websocket.send" and message.get("text") and (labels := self._labels()):
            brief = {SPANS: _versions(labels)}
            message = {**message, "text": _labelled(message["text"].encode(), brief).decode()}
        elif message["type"] == "http.response.body" and (self._start or self._is_stream):
            self._unsent += message.get("body", b"")
            is_last = not message.get("more_body")
            if self._start is None:
                message = {**message, "body": self._whole_lines(is_last)}
            elif is_last:
                message = {**message, "body": _labelled(self._with_steps(), self._labels())}
                await self._send(_with_length(self._start, len(message["body"])))
            else:
                return
        await self._send(message)

    def _with_steps(self) -> bytes:
        if not ((steps := self._steps) and OWN_SPANS.search(self._unsent)):
            return self._unsent

        def name_step(span: re.Match[bytes]) -> bytes:
            step = steps.get(span[1].decode())
            return span[0] if step is None else b'%s"step":%d,' % (span[0], step)

        return OWN_SPANS.sub(lambda spans: OWN_SPAN.sub(name_step, spans[0]), self._unsent)

    def _whole_lines(self, is_last: bool) -> bytes:
        text, labels = self._with_steps(), self._labels()
        if not labels and text.endswith(b"\n"):
            self._unsent = b""
            return text
        lines = text.split(b"\n")
        if not is_last:
            self._unsent, lines[-1] = lines[-1], b""
        return b"\n".join(_labelled(it, labels) if it.startswith((b"{", b"data: {")) else it for it in lines)


def _versions(labels: dict[str, Any]) -> list[dict[str, Any]]:
    """Each once, since a long recording has more spans than a header, or each message, should carry."""
    spans = {it["version"]: it for it in labels.get(SPANS, ())}.values()
    return [{key: it[key] for key in ("version", "step") if key in it} for it in spans]


def _headers(versions: list[dict[str, Any]]) -> list[tuple[bytes, bytes]]:
    fields = (HEADER, "version"), (STEPS_HEADER, "step")
    return [(name, json.dumps([it.get(key) for it in versions]).encode()) for name, key in fields]


def _labelled(text: bytes, labels: dict[str, Any]) -> bytes:
    """An object gets the fields at its end, so a large one isn't parsed. In a list, each object gets them."""
    if not labels:
        return text
    if text.startswith(b"["):
        return json.dumps([it | labels if isinstance(it, dict) else it for it in json.loads(text)]).encode()
    fields, brace, rest = text.rpartition(b"}")
    if not brace or rest.strip() or fields.rstrip().endswith(b"{"):
        return text
    return fields + b"," + json.dumps(labels, separators=(",", ":")).encode()[1:] + rest


def _with_length(start: Scope, length: int) -> Scope:
    headers = [it for it in start["headers"] if it[0] != b"content-length"]
    return {**start, "headers": [*headers, (b"content-length", b"%d" % length)]}
