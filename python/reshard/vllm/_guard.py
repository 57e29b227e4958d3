"""Closes those of vLLM's own routes through which a caller could use the engine's credential."""

from __future__ import annotations

from contextvars import ContextVar
from http import HTTPStatus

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
    return scope is not None and not (access.shows_token(scope) or access.could_read_token(scope))


class Guard:
    """ASGI middleware, which every server with this back end gets."""

    def __init__(self, app: App) -> None:
        self._app = app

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

        fields, key = fields_of(await body_of(take)), GUARDED[route]
        is_whole = not taken[-1].get("more_body")
        is_proved = is_whole and access.is_proved(route, fields if key is None else fields.get(key))
        if not is_proved and is_called_by_a_stranger():
            return await reply(send, HTTPStatus.FORBIDDEN, {"reshard_error": access.REFUSAL})
        await self._app(scope, take_again, send)
