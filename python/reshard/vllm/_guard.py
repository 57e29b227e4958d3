"""Closes those of vLLM's own routes through which a caller could use the engine's credential."""

from __future__ import annotations

import contextlib
from contextvars import ContextVar

import reshard
from reshard import _native
from reshard._engines import access
from reshard._engines.asgi import App, Receive, Scope, Send, body_of, fields_of, reply, route_of

#: Each has the key of the body's part that carries a proof, since vLLM's clients pass nothing else on.
GUARDED = {
    "/collective_rpc": None,
    "/init_weight_transfer_engine": "init_info",
    "/shutdown_weight_transfer_engine": None,
    "/update_weights": "update_info",
}

_REQUEST: ContextVar[Scope] = ContextVar("reshard_request")


def is_called_by_a_stranger() -> bool:
    """Whether this code runs for an HTTP request whose sender may not drive the engine."""
    scope = _REQUEST.get(None)
    return scope is not None and not access.shows_token(scope)


def refuse_an_unguarded_server() -> None:
    """For a worker as it starts. vLLM tells its workers which front end it has chosen."""
    from vllm import envs

    if envs.VLLM_USE_RUST_FRONTEND:
        raise reshard.InvalidArgument(
            "vLLM's Rust front end runs no middleware, so any caller could use the engine's credential for "
            "reshard; set VLLM_USE_RUST_FRONTEND=0"
        )


class Guard:
    """ASGI middleware, which every server with this back end gets."""

    def __init__(self, app: App) -> None:
        self._app = app
        # A caller reads the token's file before its first call. Each guarded call reports a failure.
        with contextlib.suppress(reshard.Error):
            _native.engine_token()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["type"] != "http":
            return await self._app(scope, receive, send)
        _REQUEST.set(scope)
        # The router's patterns also match a path that ends in a newline.
        route = route_of(scope).rstrip("/\n")
        if route not in GUARDED:
            return await self._app(scope, receive, send)
        taken: list[Scope] = []

        async def take() -> Scope:
            taken.append(await receive())
            return taken[-1]

        async def take_again() -> Scope:
            return taken.pop(0) if taken else await receive()

        body, key = await body_of(take), GUARDED[route]
        fields = {} if taken[-1].get("more_body") else fields_of(body)
        if refusal := access.refusal(scope, route, fields if key is None else fields.get(key)):
            return await reply(send, *refusal)
        await self._app(scope, take_again, send)
