"""The little of ASGI that a middleware needs."""

from __future__ import annotations

import json
from collections.abc import Awaitable, Callable, MutableMapping
from http import HTTPStatus
from typing import Any, TypeAlias

Scope: TypeAlias = MutableMapping[str, Any]
Receive: TypeAlias = Callable[[], Awaitable[Scope]]
Send: TypeAlias = Callable[[Scope], Awaitable[None]]
App: TypeAlias = Callable[[Scope, Receive, Send], Awaitable[None]]

MAX_BODY_BYTES = 1 << 16


def route_of(scope: Scope) -> str:
    """The path that the application routes by. A root path counts only as whole segments."""
    path: str = scope["path"]
    rest = path.removeprefix(scope.get("root_path") or "")
    return rest if rest.startswith("/") else path


async def body_of(receive: Receive) -> bytes:
    """One that is too long is cut off."""
    body, more = b"", True
    while more and len(body) <= MAX_BODY_BYTES:
        part = await receive()
        body, more = body + part.get("body", b""), part.get("more_body", False)
    return body


def fields_of(body: bytes) -> dict[str, Any]:
    """Anything but a JSON object has none."""
    try:
        fields = json.loads(body)
    except (ValueError, RecursionError):
        return {}
    return fields if isinstance(fields, dict) else {}


def answering(scope: Scope, send: Send) -> Send:
    """What sends an HTTP answer, also to a WebSocket's handshake."""

    async def send_on_handshake(message: Scope) -> None:
        await send({**message, "type": f"websocket.{message['type']}"})

    return send if scope["type"] == "http" else send_on_handshake


async def reply(send: Send, status: HTTPStatus, answer: dict[str, Any]) -> None:
    headers = [(b"content-type", b"application/json")]
    await send({"type": "http.response.start", "status": status.value, "headers": headers})
    await send({"type": "http.response.body", "body": json.dumps(answer).encode()})
