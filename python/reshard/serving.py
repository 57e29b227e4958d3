"""An engine's half of `reshard follow`: the routes that a follower calls, and the rule for `/health`.

An adapter implements `Engine`, and puts a subclass of `Followed` around the engine's ASGI application.
"""

from __future__ import annotations

import asyncio
import hmac
import ipaddress
import json
import os
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, MutableMapping
from http import HTTPStatus
from typing import Any, NamedTuple, Protocol, TypeAlias

from ._errors import Conflict

Scope: TypeAlias = MutableMapping[str, Any]
Receive: TypeAlias = Callable[[], Awaitable[Scope]]
Send: TypeAlias = Callable[[Scope], Awaitable[None]]

TOKEN_VARIABLE = "RESHARD_ENGINE_TOKEN"
#: A replica whose follower is silent for this long is unready, since nobody knows how far behind it is.
FOLLOWER_SILENT_S = 30.0
#: How long a question waits for an engine that is in a step or a load. Kubernetes gives a probe one second,
#: and a follower waits for ten.
HEALTH_WAITS_S, STATUS_WAITS_S = 0.5, 5.0
MAX_BODY_BYTES = 1 << 16


class Update(NamedTuple):
    """A version that a follower wants loaded.

    Attributes:
        model: The model's name.
        version: Its number. The follower holds it meanwhile.
        fingerprint: What `fingerprint` must give for it in the engine's cluster.
        name: What to list the replica as, or None for the default.
        pin: The pin that is followed. With None, the next version may be pulled as it is published, but the
            engine must still be able to stage an earlier one by its changes.
        timeout: The seconds that the call may take.
        step: The training step that it was published with, or None.
        assume: A version or pin that the engine's own checkpoint probably equals, or None.
    """

    model: str
    version: int
    fingerprint: str
    name: str | None
    pin: str | None
    timeout: float
    step: int | None = None
    assume: int | str | None = None


class Engine(Protocol):
    """One replica, with all its ranks. An exception's text goes to the follower, which tries again."""

    async def stage(self, update: Update) -> int:
        """Bring the version to every rank while the engine serves. Return the bytes that they pulled.

        It should fail if no store gives the version, and the newest or the pin's is now another.
        """

    async def apply(self, update: Update) -> None:
        """With no step in between: load the version, drop all caches of the old one, and label it.

        This process has staged it last. If the server has others, check that they have staged nothing since.
        """

    async def loaded(self) -> tuple[str, int] | None:
        """The model and the version that every rank has. It is asked once a second."""

    async def remember(self, note: str) -> None:
        """Keep a note where every process of the HTTP server finds it, until the engine restarts."""

    async def recall(self) -> str | None:
        """The last note."""


def fingerprint(run: str, time: float) -> str:
    """What tells a version from another of the same number, such as one in another cluster."""
    return f"run {run} at {time:.3f}"


class _Note(NamedTuple):
    """A follower's last word, and the host's monotonic time of that."""

    model: str
    pin: str | None
    #: A version that is too far behind.
    stale: int | None
    #: Whether the follower was stopped on purpose.
    leaving: bool
    time: float

    def is_old(self) -> bool:
        return time.monotonic() > self.time + FOLLOWER_SILENT_S


class Followed(ABC):
    """ASGI middleware that makes a server followable.

    Args:
        app: The application within.
        optional: For a server whose port lets anyone change its weights anyway. It is ready until a follower
            calls, and takes calls from any host.
    """

    #: These give 503 while the replica is unready.
    health_paths = frozenset({"/health", "/health_generate", "/ping"})

    def __init__(
        self, app: Callable[[Scope, Receive, Send], Awaitable[None]], optional: bool = False
    ) -> None:
        self._app, self._optional = app, optional
        self._note: _Note | None = None
        self._loaded: tuple[str, int] | None = None
        self._staged: Update | None = None
        self._updating = asyncio.Lock()
        self._questions: set[asyncio.Future[None]] = set()
        self._routes: dict[str, Callable[..., Awaitable[dict[str, Any]]]] = {
            "/reshard/status": self._status,
            "/reshard/stage": self._stage,
            "/reshard/apply": self._apply,
        }

    @abstractmethod
    def engine(self, scope: Scope) -> Engine:
        """The replica that a request has come to. A `ValueError` says why it can't be followed."""

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        # Of two such middlewares, the outer one decides.
        if scope["type"] == "http" and scope.setdefault("reshard", self) is self:
            path = scope["path"].removeprefix(scope.get("root_path") or "")
            if path in self._routes and scope["method"] == "POST":
                return await _reply(send, *await self._serve(path, scope, receive))
            if path in self.health_paths and (reason := await self._why_unready(scope)):
                answer = {"status": "not_ready", "reason": "reshard", "message": reason}
                return await _reply(send, HTTPStatus.SERVICE_UNAVAILABLE, answer)
        await self._app(scope, receive, send)

    async def _serve(self, path: str, scope: Scope, receive: Receive) -> tuple[HTTPStatus, dict[str, Any]]:
        if not self._admits(scope):
            reason = f"run the follower on the engine's host, or give both the same ${TOKEN_VARIABLE}"
            return HTTPStatus.FORBIDDEN, {"reshard_error": reason}
        try:
            engine, fields = self.engine(scope), json.loads(await _body(receive))
            asked = _Note(**fields, time=time.monotonic()) if path.endswith("status") else _update(**fields)
        except (TypeError, ValueError) as error:
            return HTTPStatus.BAD_REQUEST, {"reshard_error": f"the engine can't be followed: {error}"}
        try:
            return HTTPStatus.OK, await self._routes[path](engine, asked)
        except Exception as error:
            return HTTPStatus.INTERNAL_SERVER_ERROR, {"reshard_error": str(error) or repr(error)}

    def _admits(self, scope: Scope) -> bool:
        if token := os.environ.get(TOKEN_VARIABLE):
            given = dict(scope["headers"]).get(b"authorization", b"")
            return hmac.compare_digest(given, os.fsencode(f"Bearer {token}"))
        client, server = (it and it[0] for it in (scope.get("client"), scope.get("server")))
        return self._optional or bool(client and (client == server or _is_loopback(client)))

    async def _status(self, engine: Engine, note: _Note) -> dict[str, Any]:
        async def attend() -> None:
            await self._look(engine)
            last = self._note
            if (
                last
                and (last.model, last.pin) != (note.model, note.pin)
                and not (last.leaving or last.is_old())
            ):
                raise Conflict(f"another follower keeps the engine at model {last.model!r}, pin {last.pin!r}")
            await engine.remember(json.dumps(note))
            self._note = note

        is_fresh = await self._briefly(attend(), STATUS_WAITS_S)
        return {"busy": not is_fresh, "version": self._version_of(note.model)}

    async def _stage(self, engine: Engine, update: Update) -> dict[str, Any]:
        async with self._updating:
            return {"received_bytes": await self._bring(engine, update)}

    async def _bring(self, engine: Engine, update: Update) -> int:
        self._staged = None
        received_bytes = await engine.stage(update)
        self._staged = update
        return received_bytes

    async def _apply(self, engine: Engine, update: Update) -> dict[str, Any]:
        async with self._updating:
            # The engine may have restarted since the follower staged, or have had another follower's call.
            if self._staged != update:
                await self._bring(engine, update)
            start = time.monotonic()
            await engine.apply(update)
            self._loaded = update.model, update.version
            return {"pause_s": time.monotonic() - start}

    async def _why_unready(self, scope: Scope) -> str | None:
        try:
            is_fresh = await self._briefly(self._look(self.engine(scope)), HEALTH_WAITS_S)
        except Exception as error:
            return f"the engine can't tell its version: {error}"
        if (note := self._note) is None:
            return None if self._optional else "no follower has called yet"
        if note.leaving and self._loaded and self._loaded[0] != note.model:
            # A trainer has taken the engine over.
            return None
        if (version := self._version_of(note.model)) is None:
            return f"it has no version of model {note.model!r}"
        if version == note.stale:
            return f"version {version} of model {note.model!r} is too far behind"
        # A busy engine takes no notes either.
        if is_fresh and note.is_old() and not note.leaving:
            return f"its follower has been silent for {FOLLOWER_SILENT_S:.0f} s"
        return None

    def _version_of(self, model: str) -> int | None:
        return self._loaded[1] if self._loaded and self._loaded[0] == model else None

    async def _look(self, engine: Engine) -> None:
        note, self._loaded = await asyncio.gather(engine.recall(), engine.loaded())
        self._note = None if note is None else _Note(*json.loads(note))

    async def _briefly(self, question: Awaitable[None], patience: float) -> bool:
        """Return whether it has ended in time. If not it goes on, and the next caller sees what it found."""
        self._questions.add(task := asyncio.ensure_future(question))
        task.add_done_callback(self._questions.discard)
        done, _ = await asyncio.wait([task], timeout=patience)
        for it in done:
            it.result()
        return bool(done)


def _update(run: str, time_ms: int, **rest: Any) -> Update:
    return Update(fingerprint=fingerprint(run, time_ms / 1000), **rest)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


async def _body(receive: Receive) -> bytes:
    body, more = b"", True
    while more and len(body) <= MAX_BODY_BYTES:
        part = await receive()
        body, more = body + part.get("body", b""), part.get("more_body", False)
    return body


async def _reply(send: Send, status: HTTPStatus, answer: dict[str, Any]) -> None:
    headers = [(b"content-type", b"application/json")]
    await send({"type": "http.response.start", "status": status.value, "headers": headers})
    await send({"type": "http.response.body", "body": json.dumps(answer).encode()})
