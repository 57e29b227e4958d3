"""An engine's half of `reshard follow`: the routes that a follower calls, and the rule for `/health`.

An adapter implements `Engine`, and puts a subclass of `Followed` around the engine's ASGI application.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Awaitable
from http import HTTPStatus
from typing import Any, NamedTuple, Protocol

from ._engines import access, first_tokens, least_step, progress
from ._engines.asgi import App, Receive, Scope, Send, answering, body_of, fields_of, reply, route_of
from ._engines.exclusion import exclusively
from ._engines.least_step import NEEDS_VERSION
from ._engines.readiness import Loaded, Note, Readiness, is_hung
from ._engines.sequence import Superseded
from ._engines.shared import SharedQuestion
from ._engines.starting import OWN_CALL, STARTS_EMPTY
from ._errors import Conflict, Timeout
from ._following import Running

__all__ = [
    "NEEDS_VERSION",
    "Engine",
    "Followed",
    "Loaded",
    "Receive",
    "Scope",
    "Send",
    "Update",
    "fingerprint",
]

#: How long a question waits for an engine that is in a step or a load. Kubernetes gives a probe one second,
#: and a follower waits ten for a call that may put two.
HEALTH_WAITS_S, STATUS_WAITS_S = 0.5, 2.0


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
        cluster: The id of the follower's cluster. An engine should connect anew when it changes.
        running: Whether running requests "recompute" their KV cache, "keep" it, or "finish" first.
        progress: For reshard's own adapters, whose ranks show there that a long load isn't hung.
    """

    model: str
    version: int
    fingerprint: str
    name: str | None
    pin: str | None
    timeout: float
    step: int | None = None
    assume: int | str | None = None
    cluster: str | None = None
    running: Running = "recompute"
    progress: str | None = None


class Engine(Protocol):
    """One replica, with all its ranks. An exception's text goes to the follower, which tries again."""

    async def stage(self, update: Update) -> int:
        """Bring the version to every rank while the engine serves. Return the bytes that they pulled.

        It should fail if no store gives the version, and the newest or the pin's is now another.
        """

    async def apply(self, update: Update) -> int | None:
        """With no step in between: load the version, label it, and hide the old caches from new requests.

        Return how many tokens of running requests are computed again.
        This process has staged it last. If the server has others, check that they have staged nothing since,
        and keep their calls from coming between the steps of this one.
        """

    async def loaded(self) -> Loaded | None:
        """The version that every rank has. It is asked once a second."""

    async def remember(self, note: str) -> None:
        """Keep a note where every process of the HTTP server finds it, until the engine restarts."""

    async def recall(self) -> str | None:
        """The last note."""


def fingerprint(run: str, time: float) -> str:
    """What tells a version from another of the same number, such as one in another cluster."""
    return f"run {run} at {time:.3f}"


def _time_ms(fingerprint: str) -> int:
    return round(1000 * float(fingerprint.rpartition(" ")[2]))


class Followed(ABC):
    """ASGI middleware that makes a server followable.

    Args:
        app: The application within.
        optional: For a server that a trainer may drive instead. It is ready until a follower calls.
    """

    #: These give 503 while the replica is unready.
    health_paths = frozenset({"/health", "/health_generate", "/ping"})
    #: Whether the adapter keeps what older weights have made from a request that demands a least step.
    _checks_steps = False
    #: Whether it notes each version's first token. Otherwise the timeline can't wait for recomputed requests.
    _sees_tokens = False

    def __init__(self, app: App, optional: bool = False) -> None:
        self._app, self._readiness = app, Readiness(optional)
        #: Whether the engine is to have only a follower's versions, and hasn't had one yet.
        self._awaits_first = not optional
        self._staged: Update | None = None
        self._updating = asyncio.Lock()
        self._engine_id: str | None = None
        self._renaming = SharedQuestion[None]()

    @abstractmethod
    def engine(self, scope: Scope) -> Engine:
        """The replica that a request has come to. A `ValueError` says why it can't be followed."""

    async def rename(self, scope: Scope, name: str | None) -> None:  # noqa: B027
        """List the replica under its follower's name. By default that waits for the next `Update`."""

    async def _identify(self, scope: Scope) -> str | None:
        """A name that all processes of this server get, and no other's. Only one then updates at a time."""
        return None

    def _starts_empty(self, scope: Scope) -> bool:
        """Whether the engine has random weights until its first version."""
        return False

    def _check_turns(self, scope: Scope) -> None:  # noqa: B027
        """Raise if this server can't load in a turn of its own."""

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        # Of two such middlewares, the outer one decides.
        if scope["type"] != "lifespan" and scope.setdefault("reshard", self) is self:
            route, method = route_of(scope), scope.get("method")
            if route in ("/reshard/status", "/reshard/stage", "/reshard/apply") and method == "POST":
                return await reply(send, *await self._serve(route, scope, fields_of(await body_of(receive))))
            why = self._why_unready if route in self.health_paths else self._why_refused
            if reason := await why(scope):
                answer = {"status": "not_ready", "reason": "reshard", "message": reason}
                return await reply(answering(scope, send), HTTPStatus.SERVICE_UNAVAILABLE, answer)
            if self._is_early(scope) and self._starts_empty(scope):
                # The answer's labels decide, so that the routes which compute nothing stay open.
                scope["headers"] = [*scope["headers"], (NEEDS_VERSION.encode(), b"1")]
        await self._app(scope, receive, send)

    async def _serve(
        self, route: str, scope: Scope, fields: dict[str, Any]
    ) -> tuple[HTTPStatus, dict[str, Any]]:
        if refusal := access.refusal(scope, route, fields):
            return refusal
        fields.pop("proof", None)
        try:
            answer = self._call(route, scope, fields)
        except (TypeError, ValueError) as error:
            return HTTPStatus.BAD_REQUEST, {"reshard_error": f"the engine can't be followed: {error}"}
        try:
            return HTTPStatus.OK, await answer
        except Superseded as error:
            return HTTPStatus.CONFLICT, {"reshard_error": str(error), "instead": error.version}
        except Conflict as error:
            return HTTPStatus.CONFLICT, {"reshard_error": str(error)}
        except Exception as error:
            return HTTPStatus.INTERNAL_SERVER_ERROR, {"reshard_error": str(error) or repr(error)}

    def _call(self, route: str, scope: Scope, fields: dict[str, Any]) -> Awaitable[dict[str, Any]]:
        engine = self.engine(scope)
        if route == "/reshard/status":
            judged, is_second = fields.pop("judged", True), fields.pop("is_second", False)
            return self._status(engine, scope, Note(**fields, time=time.monotonic()), judged, is_second)
        start_by_ms = fields.pop("start_by_ms", None)
        update = _update(**fields, progress=progress.path_for(scope))
        if route == "/reshard/stage":
            return self._stage(engine, scope, update)
        return self._apply(engine, scope, update, start_by_ms)

    async def _status(
        self, engine: Engine, scope: Scope, note: Note, judged: bool, is_second: bool
    ) -> dict[str, Any]:
        known = self._readiness
        if is_second:
            known.wait_for_the_first_follower()
        await known.take(engine, note, judged, STATUS_WAITS_S)
        self._renaming.ask(lambda: self.rename(scope, note.name))
        loaded = known.loaded(note.model)
        # Ranks that are busy with an update serve nobody, but their follower should wait for them.
        silent_s = min(known.silent_s(), progress.idle_s(progress.path_for(scope)))
        return {
            "version": loaded and loaded.version,
            "time_ms": _time_ms(loaded.fingerprint) if loaded and loaded.fingerprint else None,
            "age_ms": None if known.seen_at is None else _ms(note.time - known.seen_at),
            "silent_ms": _ms(silent_s),
            "is_hung": is_hung(silent_s),
            "stale": known.note and known.note.stale,
            "clock_ms": _ms(time.monotonic()),
            "first_tokens": first_tokens.ages(),
        }

    @contextlib.asynccontextmanager
    async def _alone(self, scope: Scope, update: Update) -> AsyncIterator[None]:
        assert update.progress is not None
        async with self._updating:
            self._engine_id = self._engine_id or await self._identify(scope)
            turn = exclusively(self._engine_id) if self._engine_id else contextlib.nullcontext()
            with turn, progress.watching(update.progress):
                yield

    async def _stage(self, engine: Engine, scope: Scope, update: Update) -> dict[str, Any]:
        async with self._alone(scope, update):
            return {"received_bytes": await self._bring(engine, update)}

    async def _bring(self, engine: Engine, update: Update) -> int:
        self._staged = None
        received_bytes = await engine.stage(update)
        self._staged = update
        return received_bytes

    async def _apply(
        self, engine: Engine, scope: Scope, update: Update, start_by_ms: int | None
    ) -> dict[str, Any]:
        if start_by_ms is not None:
            self._check_turns(scope)
        async with self._alone(scope, update):
            if start_by_ms is not None and _ms(time.monotonic()) > start_by_ms:
                raise Timeout("the call to load it came after the replica's turn")
            # The engine may have restarted since the follower staged, or have had another follower's call.
            if self._staged != update:
                await self._bring(engine, update)
            start, self._readiness.is_loading = time.monotonic(), True
            try:
                recomputed = await engine.apply(update)
            finally:
                self._staged, self._readiness.is_loading = None, False
            self._readiness.note_load(Loaded(update.model, update.version, update.fingerprint))
            if recomputed and not self._sees_tokens:
                first_tokens.note(str(update.version))
            return {"pause_s": time.monotonic() - start, "recomputed_tokens": recomputed or 0}

    def _is_early(self, scope: Scope) -> bool:
        """Whether the request may compute, and the engine may not have had its first version."""
        self._awaits_first &= not self._readiness.has_a_version()
        is_own = OWN_CALL.encode() in dict(scope["headers"])
        return self._awaits_first and not is_own and scope.get("method") not in ("GET", "HEAD", "OPTIONS")

    async def _why_refused(self, scope: Scope) -> str | None:
        headers = dict(scope["headers"])
        if least_step.HEADER.encode() in headers and not self._checks_steps:
            return "this engine's adapter can't tell an answer's step, so leave X-Reshard-Min-Step out"
        if least_step.MODELS.encode() in headers and not self._checks_steps:
            return "this engine's adapter can't tell an answer's model, so leave X-Reshard-Model out"
        is_early = self._is_early(scope) and STARTS_EMPTY in os.environ
        if not (is_early or NEEDS_VERSION.encode() in headers) or self._readiness.has_a_version():
            return None
        # Another process may have loaded one.
        await self._readiness.look(self.engine(scope), STATUS_WAITS_S)
        return None if self._readiness.has_a_version() else "it has no version"

    async def _why_unready(self, scope: Scope) -> str | None:
        try:
            await self._readiness.look(self.engine(scope), HEALTH_WAITS_S)
        except Exception as error:
            return f"the engine can't tell its version: {error}"
        return self._readiness.why_unready()


def _update(run: str, time_ms: int, **rest: Any) -> Update:
    return Update(fingerprint=fingerprint(run, time_ms / 1000), **rest)


def _ms(seconds: float) -> int:
    return max(0, round(1000 * seconds))
