"""Keeps what older weights have made from a request that demands a least step. See `journal/least-step.md`.

An engine sends the step with each label, from the process that has the weights. A request waits until the
engine seems to have its step, and then each part of its answer is checked against the weights that made it.
So is each part of an answer that only needs some version.
"""

from __future__ import annotations

import asyncio
import functools
import json
import math
import re
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextvars import ContextVar
from http import HTTPStatus
from typing import Any, NamedTuple

from .asgi import App, Receive, Scope, Send, answering, reply
from .polling import pause_after
from .shared import SharedQuestion

HEADER = "x-reshard-min-step"
#: A request with this header gets 503 while the engine's weights are no version's.
NEEDS_VERSION = "x-reshard-needs-version"
#: The models whose versions may answer a request, with commas between them.
MODELS = "x-reshard-model"
#: How long a request waits for its step.
WAITS_S = 5.0
#: For so long after the engine was seen at a step, a request is let in without a question.
TRUSTED_S = 1.0
_TAG = "reshard:"


class Weights(NamedTuple):
    """What an engine computes with.

    Attributes:
        label: Its `weight_version`.
        step: The training step of that version.
        oldest: The lowest step of these and of any weights whose caches they reuse. None if one had none.
        is_foreign: Whether the engine has the label from elsewhere, so that even a number names no version.
        model: The model that the version is of.
    """

    label: str
    step: int | None = None
    oldest: int | None = None
    is_foreign: bool = False
    model: str | None = None

    def tag(self) -> str:
        """What travels in the label's place, from the engine to its HTTP server."""
        return _TAG + json.dumps(self)

    def reusing(self, before: Weights) -> Weights:
        """These weights, in an engine that still has what it computed before."""
        is_known = self.oldest is not None and before.oldest is not None
        return self._replace(oldest=min(self, before, key=_age).oldest if is_known else None)

    def why_too_old(self, least: int) -> str | None:
        if _age(self) >= least:
            return None
        if self.step is None:
            found = f"its weights, labelled {self.label!r}, have no step"
        elif self.step < least:
            found = f"its weights were version {self.label}, of step {self.step}"
        else:
            found = f"it loaded version {self.label} in a pause that kept the caches of older weights"
        return f"the request demands step {least} or later, and this replica can't answer it: {found}"


@functools.lru_cache(maxsize=64)
def weights_of(tag: str) -> Weights:
    """A label that is no tag is not of reshard's making."""
    if tag.startswith(_TAG):
        return Weights(*json.loads(tag.removeprefix(_TAG)))
    return Weights(tag, is_foreign=True)


def _age(weights: Weights) -> float:
    return -math.inf if weights.oldest is None else weights.oldest


class Record:
    """The weights that have worked for one request, and what it demands of them."""

    def __init__(
        self, least: int | None = None, needs_version: bool = False, models: Collection[str] = ()
    ) -> None:
        self.least, self.needs_version, self.models = least, needs_version or bool(models), models
        #: By label.
        self.steps: dict[str, int] = {}
        #: That of the request which has made the stored answer that this one fetches.
        self.origin: Record | None = None
        self._last: Weights | None = None
        self._oldest: Weights | None = None
        #: The label of any that were no version's.
        self._stray: str | None = None
        self._seen_models: set[str | None] = set()

    def note(self, weights: Weights) -> None:
        """Call this before anything that they have made can be sent."""
        if weights is not self._last:
            self._last, self._oldest = weights, min(self._oldest or weights, weights, key=_age)
            if weights.step is not None:
                self.steps[weights.label] = weights.step
            self._seen_models.add(weights.model)
            if weights.is_foreign or not weights.label.isdigit():
                self._stray = weights.label

    def named(self, span: dict[str, Any]) -> dict[str, Any]:
        """The span with its version's step, if that has one."""
        return span if (step := self.steps.get(span["version"])) is None else {**span, "step": step}

    def refusal(self) -> str | None:
        made = self.origin or self
        if made._stray is not None and (self.needs_version or made.needs_version):
            return f"the request needs a version, and the weights labelled {made._stray!r} were none"
        for models in filter(None, (self.models, made.models)):
            if others := made._seen_models.difference(models):
                return (
                    f"the request needs a version of {' or '.join(models)}, and these were {others.pop()}'s"
                )
        demands = [it for it in (self.least, made.least) if it is not None]
        return made._oldest.why_too_old(max(demands)) if demands and made._oldest else None


#: That of the HTTP request which this code runs for.
RECORD: ContextVar[Record | None] = ContextVar("reshard_record", default=None)


class Gate:
    """One for each process of an HTTP server."""

    def __init__(self) -> None:
        self._seen: Weights | None = None
        self._seen_at = -math.inf
        self._questions = SharedQuestion[None]()

    def see(self, weights: Weights) -> None:
        """A hint of what the engine has now, which spares the next requests a question."""
        self._seen, self._seen_at = weights, time.monotonic()

    async def serve(
        self,
        app: App,
        ask: Callable[[], Awaitable[Iterable[Weights]]],
        scope: Scope,
        receive: Receive,
        send: Send,
    ) -> None:
        """Run a request or a WebSocket. `ask` gives the weights of each of the engine's parts."""
        try:
            least = _demanded(scope)
        except ValueError as error:
            return await _refuse(scope, send, HTTPStatus.BAD_REQUEST, str(error))
        if least is not None and (reason := await self._wait(ask, least)):
            return await _refuse(scope, send, HTTPStatus.SERVICE_UNAVAILABLE, reason)
        headers = dict(scope["headers"])
        models = headers.get(MODELS.encode(), b"").decode(errors="replace").replace(",", " ").split()
        RECORD.set(record := Record(least, NEEDS_VERSION.encode() in headers, models))
        await app(scope, receive, _Checking(scope, send, record))

    async def _wait(self, ask: Callable[[], Awaitable[Iterable[Weights]]], least: int) -> str | None:
        async def look() -> None:
            self.see(min(await ask(), key=_age))

        def why_not() -> str | None:
            return self._seen.why_too_old(least) if self._seen else "the engine hasn't said which step it has"

        start = time.monotonic()
        while why_not() or self._seen_at < start - TRUSTED_S:
            if (left := start + WAITS_S - time.monotonic()) <= 0:
                # An engine that had the step and is too busy to say so again is left to the check.
                return why_not()
            await asyncio.wait([question := self._questions.ask(look)], timeout=left)
            if question.done() and (error := question.exception()):
                return f"the engine can't tell its step: {error}"
            if why_not():
                await asyncio.sleep(pause_after(start))
        return None


class _Checking:
    """Stands in for a `send`. Once it has refused, the application finds its client gone."""

    def __init__(self, scope: Scope, send: Send, record: Record) -> None:
        self._scope, self._send, self._record = scope, send, record
        #: The headers, and whether they have been sent. They wait for the body, so that 503 stays possible.
        self._start: Scope | None = None
        self._has_started = self._has_refused = self._names_events = False

    async def __call__(self, message: Scope) -> None:
        if self._record.least is None and not self._record.needs_version and self._record.origin is None:
            return await self._send(message)
        if self._has_refused:
            return
        if message["type"] == "http.response.start":
            self._start = message
            return
        if message["type"] in ("http.response.body", "websocket.send") and (reason := self._record.refusal()):
            self._has_refused = True
            return await self._end(reason)
        if self._start is not None and not self._has_started:
            self._has_started, self._names_events = True, message.get("body", b"").startswith(b"event:")
            await self._send(self._start)
        await self._send(message)

    async def _end(self, reason: str) -> None:
        status = HTTPStatus.SERVICE_UNAVAILABLE
        if self._scope["type"] == "websocket":
            await self._send({"type": "websocket.send", "text": json.dumps(_error(status, reason))})
            return await self._send({"type": "websocket.close", "code": 1013})
        if self._start is None or not self._has_started:
            return await _refuse(self._scope, self._send, status, reason)
        is_events = dict(self._start["headers"]).get(b"content-type", b"").startswith(b"text/event-stream")
        event = (b"data: %s\n\n" if is_events else b"%s\n") % json.dumps(_error(status, reason)).encode()
        # Anthropic's clients pass over an event that has no name, and would take the answer for finished.
        name = b"event: error\n" if self._names_events else b""
        await self._send({"type": "http.response.body", "body": name + event})


def _demanded(scope: Scope) -> int | None:
    values = [value for name, value in scope["headers"] if name == HEADER.encode()]
    if not values:
        return None
    if not re.fullmatch(rb"-?[0-9]{1,19}", text := b", ".join(values).strip()):
        shown = text[:40].decode(errors="replace")
        raise ValueError(f"the header X-Reshard-Min-Step must be one whole number, such as 60, not {shown!r}")
    return int(text)


def _error(status: HTTPStatus, reason: str) -> dict[str, Any]:
    """In the form that OpenAI's clients raise, in a stream too."""
    kind = "invalid_request_error" if status == HTTPStatus.BAD_REQUEST else "step_too_old"
    return {"error": {"message": reason, "type": kind, "code": status.value}}


async def _refuse(scope: Scope, send: Send, status: HTTPStatus, reason: str) -> None:
    await reply(answering(scope, send), status, _error(status, reason))
