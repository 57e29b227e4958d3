"""What `reshard follow` needs of vLLM, in the process of its HTTP server."""

from __future__ import annotations

import asyncio
import functools
from collections.abc import Callable
from typing import Any

import reshard
from reshard import serving
from reshard._engines import sequence
from reshard._engines.bell import listening
from reshard._engines.least_step import Weights
from reshard._engines.readiness import loaded_by_all

from ._guard import Guard
from ._labels import GATE, Labels
from ._patch import names_reshard, uses_reshard
from ._sequence import Load

#: What a framework that embeds the server wants called before each load.
BEFORE_LOAD: list[Callable[[serving.Update], None]] = []


class Followed(serving.Followed):
    """For `vllm serve --middleware reshard.vllm.Followed`. The server is unready until it has a version."""

    _checks_steps = _sees_tokens = True

    def engine(self, scope: serving.Scope) -> Replica:
        client = scope["app"].state.engine_client
        if not uses_reshard(client):
            raise reshard.InvalidArgument(
                """start vLLM with --weight-transfer-config '{"backend": "reshard"}'"""
            )
        return Replica(client)

    async def rename(self, scope: serving.Scope, name: str | None) -> None:
        await self.engine(scope).rename(name)

    async def _identify(self, scope: serving.Scope) -> str:
        return await self.engine(scope).id()

    def _starts_empty(self, scope: serving.Scope) -> bool:
        return bool(scope["app"].state.args.load_format == "dummy")

    def _check_turns(self, scope: serving.Scope) -> None:
        config = scope["app"].state.engine_client.vllm_config
        if _shares_experts(config) and config.parallel_config.local_engines_only:
            raise reshard.InvalidArgument(
                "servers that share experts load together, so they can't take turns; leave out --max-paused"
            )


def _shares_experts(config: Any) -> bool:
    return bool(config.parallel_config.data_parallel_size > 1 and config.model_config.is_moe)


class Replica:
    """A `serving.Engine` over all the data-parallel engines of one server."""

    def __init__(self, client: Any) -> None:
        self._client = client

    async def stage(self, update: serving.Update) -> int:
        """The core makes its calls in turn, so the load may be asked for before this one has answered."""
        state = vars(self._client)
        if "_reshard_ranks" not in state:
            await self._ask("reshard_learn", list(update))
        with listening(state.get("_reshard_ranks", 0)) as (address, rung):
            asking = state["_reshard_staging"] = asyncio.create_task(
                self._ask("reshard_stage", list(update), address)
            )
            # The load meets any failure again.
            asking.add_done_callback(lambda it: it.cancelled() or it.exception())
            either: list[asyncio.Future[Any]] = [asking, rung]
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if not asking.done() and (pulled := rung.result()) is not None:
            return pulled
        state["_reshard_ranks"] = len(answers := await asking)
        return sum(answers)

    async def apply(self, update: serving.Update) -> int:
        for listener in BEFORE_LOAD:
            listener(update)
        may_wait = update.running == "finish" or _shares_experts(self._client.vllm_config)
        recomputed = await sequence.run(Load(self._ask, update, may_wait=may_wait), update.timeout)
        # The core answers no question during the long step that computes the caches again.
        GATE.see(Weights(str(update.version), update.step, update.step))
        return recomputed

    async def loaded(self) -> serving.Loaded | None:
        return loaded_by_all(await self._ask("reshard_loaded"))

    async def id(self) -> str:
        first: str = (await self._ask("reshard_engine"))[0]["engine"]
        return first

    async def rename(self, name: str | None) -> None:
        await self._ask("reshard_rename", name)

    async def remember(self, note: str) -> None:
        await self._ask("reshard_note", note)

    async def recall(self) -> str | None:
        note: str | None = (await self._ask("reshard_note"))[0]
        return note

    async def _ask(self, method: str, *arguments: Any) -> list[Any]:
        answers: list[Any] = await self._client.collective_rpc(method, args=arguments)
        return answers


@functools.cache
def extend_server() -> None:
    """Guard each server that uses this back end. Let it be followed if it has vLLM's routes for updates."""
    from vllm.entrypoints import serve

    def add_after(name: str, middleware: type[Any], **options: Any) -> None:
        theirs = getattr(serve, name)

        @functools.wraps(theirs)
        def ours(app: Any) -> None:
            theirs(app)
            if names_reshard(app.state.args):
                app.add_middleware(middleware, **options)

        setattr(serve, name, ours)

    add_after("register_vllm_serve_api_routers", Labels)
    add_after("register_vllm_serve_api_routers", Guard)
    add_after("register_vllm_dev_api_routers", Followed, optional=True)
