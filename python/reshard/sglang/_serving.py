"""What `reshard follow` needs of SGLang, in each process of its HTTP server."""

from __future__ import annotations

import asyncio
import functools
import hashlib
import sys
import time
import uuid
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any

from sglang.srt.managers.communicator import FanOutCommunicator
from sglang.srt.runtime_context import get_model, get_parallel
from sglang.srt.utils.common import TypeBasedDispatcher

import reshard
from reshard import serving
from reshard._engines import first_tokens, sequence
from reshard._engines.asgi import App, Receive, Send
from reshard._engines.bell import listening
from reshard._engines.least_step import Weights, weights_of
from reshard._engines.polling import pause_after
from reshard._engines.readiness import loaded_by_all
from reshard._engines.shared import SharedQuestion

from ._calls import Report, ReshardCall, ReshardReports
from ._labels import GATE
from ._openai import labelling
from ._starting import OwnCalls

#: How long the ranks' bell is waited for before they are asked.
BELL_S = 1.0
#: How long a first version waits for the server's warm-up. What a first step adds to a model would end a map.
WARM_UP_S = 60.0


def attach(_: None, manager: Any) -> None:
    """Put the middleware around the server whose `TokenizerManager` is being made."""
    if (server := sys.modules.get("sglang.srt.entrypoints.http_server")) is None:
        return
    app, replica = server.app, Replica(manager)
    app.state.reshard = replica
    vars(server)["requests"] = OwnCalls()
    # With several tokenizer workers, each makes its manager after the application has started.
    if app.middleware_stack is None:
        app.add_middleware(Followed)
    else:
        app.middleware_stack = Followed(app.middleware_stack)


class Followed(serving.Followed):
    health_paths = serving.Followed.health_paths | {"/ready"}
    _checks_steps = _sees_tokens = True

    def __init__(self, app: App) -> None:
        async def labelled(scope: serving.Scope, receive: Receive, send: Send) -> None:
            await app(scope, receive, labelling(scope, send))

        async def checked(scope: serving.Scope, receive: Receive, send: Send) -> None:
            if scope["type"] == "lifespan":
                return await app(scope, receive, send)
            await GATE.serve(labelled, lambda: self.engine(scope).weights(), scope, receive, send)

        super().__init__(checked)

    def engine(self, scope: serving.Scope) -> Replica:
        replica: Replica = scope["app"].state.reshard
        return replica

    async def rename(self, scope: serving.Scope, name: str | None) -> None:
        await self.engine(scope).rename(name)

    async def _identify(self, scope: serving.Scope) -> str:
        return await self.engine(scope).id()

    def _starts_empty(self, scope: serving.Scope) -> bool:
        return bool(get_model().load_format == "dummy")


class _Load:
    """SGLang's steps of the shared sequence. Each question waits for the end of one of the engine's."""

    def __init__(
        self, ask: Callable[..., Awaitable[list[Any]]], manager: Any, update: serving.Update
    ) -> None:
        self._ask, self._manager, self._update = ask, manager, update

    async def hold(self) -> str | None:
        running = self._update.running
        return sequence.UNFINISHED if running != "keep" and any(await self._ask("hold", running)) else None

    async def confirm(self) -> None:
        await self._ask("confirm", list(self._update))

    async def write(self) -> int:
        await self._ask("pause", self._update.running)
        recomputed: int = sum(await self._ask("clear", list(self._update)))
        if self._manager.mm_processor is not None:
            self._manager.mm_processor.clear_preprocess_cache()
        try:
            await self._ask("load", list(self._update))
        except Exception:
            await self._ask("forget_weights")
            raise
        await self.release()
        return recomputed

    async def release(self) -> None:
        await self._ask("resume")


class Replica:
    """A `serving.Engine` over all ranks of one server. No rank takes a step until all have done the last."""

    def __init__(self, manager: Any) -> None:
        self._manager = manager
        self._schedulers = FanOutCommunicator(manager._dispatch_to_scheduler, get_parallel().num_dp_ranks)
        manager._result_dispatcher += TypeBasedDispatcher([(ReshardReports, self._schedulers.handle_recv)])
        self._ranks: list[str] = []
        #: The ranks answer one message a step, so each carries all that has come since the last.
        self._messages = SharedQuestion[list[ReshardReports]]()
        self._calls: deque[ReshardCall] = deque()
        self._note: str | None = None
        self._name: tuple[str | None] | None = None

    async def stage(self, update: serving.Update) -> int:
        start = time.monotonic()
        while not self._ranks and await self._awaits_first_step() and time.monotonic() < start + WARM_UP_S:
            await asyncio.sleep(pause_after(start))
        self._ranks = self._ranks or sorted(await self._reports())
        with listening(len(self._ranks)) as (address, rung):
            pulled = await self._on_all_ranks("stage", list(update), address, rung=rung)
        if None not in pulled:
            return sum(pulled)
        spares = await self._on_all_ranks("plan", list(update), self._ranks)
        spare = functools.reduce(int.__and__, (int(it, 16) for it in spares))
        if any(await self._on_all_ranks("prepare", list(update), hex(spare))):
            await self._on_all_ranks("learn_ahead")
        return sum(await self._on_all_ranks("fetch", list(update)))

    async def apply(self, update: serving.Update) -> int:
        return await sequence.run(_Load(self._on_all_ranks, self._manager, update), update.timeout)

    async def _awaits_first_step(self) -> bool:
        """A process that replaces a dead one warms up too, and can't while that one's load has the pause."""
        is_starting = self._manager.server_status.name == "Starting"
        return is_starting and all(it.is_foreign for it in await self.weights())

    async def loaded(self) -> serving.Loaded | None:
        return loaded_by_all(it.loaded for it in (await self._reports()).values())

    async def id(self) -> str:
        return hashlib.sha256(min(await self._reports()).encode()).hexdigest()[:32]

    async def weights(self) -> list[Weights]:
        return [weights_of(it.tag) for it in (await self._reports()).values()]

    async def remember(self, note: str) -> None:
        self._note = note
        await self._ask()

    async def rename(self, name: str | None) -> None:
        self._name = (name,)
        await self._ask()

    async def recall(self) -> str | None:
        return (await self._ask())[0].note

    async def _on_all_ranks(
        self, method: str, *arguments: Any, rung: asyncio.Future[int | None] | None = None
    ) -> list[Any]:
        """Call a method of each `Rank`, and wait for all, even if one fails, or else for their bell."""
        call, start = ReshardCall(id=uuid.uuid4().hex, method=method, arguments=arguments), time.monotonic()
        self._calls.append(call)
        reports = await self._reports()
        while not all(call.id in it.outcomes for it in reports.values()):
            if rung is None or rung.done():
                await asyncio.sleep(pause_after(start))
            else:
                # A question that is under way would keep the next call from the ranks for a step.
                await asyncio.wait(
                    [rung], timeout=BELL_S if get_parallel().nnodes == 1 else pause_after(start)
                )
            if rung is not None and rung.done() and rung.result() is not None:
                return [rung.result()]
            reports = await self._reports()
        outcomes = [it.outcomes[call.id] for it in reports.values()]
        if error := next((it.error for it in outcomes if it.error is not None), None):
            raise reshard.Error(error)
        return [it.result for it in outcomes]

    async def _reports(self) -> dict[str, Report]:
        reports = {it.rank: it for answer in await self._ask() for it in answer.reports}
        weights, *others = {weights_of(it.tag) for it in reports.values()}
        if not others:
            GATE.see(weights)
            if weights.label != self._manager.config_value("weight_version"):
                self._manager._update_weight_version_if_provided(weights.label)
        return reports

    async def _ask(self) -> list[ReshardReports]:
        return await asyncio.shield(self._messages.ask(self._send))

    async def _send(self) -> list[ReshardReports]:
        call = self._calls.popleft() if self._calls else ReshardCall()
        call.note, call.name, self._note, self._name = self._note, self._name, None, None
        self._manager.auto_create_handle_loop()
        answers: list[ReshardReports] = await self._schedulers(call)
        for version, age_ms in (it for answer in answers for it in answer.first_tokens):
            first_tokens.note(str(version), age_ms)
        return answers
