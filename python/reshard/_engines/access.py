"""Who may drive an engine over HTTP. `journal/engine-token.md` has the reasons."""

from __future__ import annotations

import contextlib
import hmac
import ipaddress
import json
import os
import struct
from typing import Any

from reshard import _native

from .asgi import Scope

TOKEN_VARIABLE = "RESHARD_ENGINE_TOKEN"
REFUSAL = (
    "this call needs the engine's token: make it on the engine's host, as its user and with its "
    f"$RESHARD_RUNTIME_DIR, or give both sides the same ${TOKEN_VARIABLE}; a call of your own gives it in "
    "the header X-Reshard-Token"
)
FORWARDING_HEADERS = frozenset({b"forwarded", b"via", b"x-forwarded-for", b"x-forwarded-proto", b"x-real-ip"})
#: A socket's state in the kernel's tables. One that is closing may be shown as root's.
ESTABLISHED = "01"


def proved(route: str, fields: dict[str, Any]) -> dict[str, Any]:
    """A call's fields, with the proof that a holder of the token has made it."""
    return {**fields, "proof": _native.engine_proof(route, json.dumps(fields))}


def is_proved(route: str, fields: object) -> bool:
    if not isinstance(fields, dict) or not isinstance(given := fields.get("proof"), str):
        return False
    try:
        expected = proved(route, {key: it for key, it in fields.items() if key != "proof"})["proof"]
    except ValueError:
        return False
    return given.isascii() and hmac.compare_digest(given, expected)


def shows_token(scope: Scope) -> bool:
    """A server's own API key may take up `Authorization`, so there is a second header."""
    headers, token = dict(scope["headers"]), _native.engine_token().encode()
    return hmac.compare_digest(headers.get(b"x-reshard-token", b""), token) or hmac.compare_digest(
        headers.get(b"authorization", b""), b"Bearer " + token
    )


def could_read_token(scope: Scope) -> bool:
    """Whether the token is in its file, and the kernel says that the caller's socket is this user's."""
    if os.environ.get(TOKEN_VARIABLE) or not FORWARDING_HEADERS.isdisjoint(dict(scope["headers"])):
        return False
    path, number = scope.get("server") or (None, None)
    if path and number is None:
        return _is_private(path)
    try:
        ends = [(_address(host), port) for host, port in (scope["client"], scope["server"])]
    except (KeyError, TypeError, ValueError):
        return False
    port = f":{ends[0][1]:04X} "
    for table in ("/proc/net/tcp", "/proc/net/tcp6"):
        with contextlib.suppress(FileNotFoundError), open(table) as lines:
            for _, local, remote, state, _, _, _, user, *_ in (it.split() for it in lines if port in it):
                if state == ESTABLISHED and [_end(local), _end(remote)] == ends:
                    return int(user) == os.geteuid()
    return False


def _is_private(path: str) -> bool:
    """Only those who may write to a Unix socket's file can connect to it."""
    try:
        found = os.stat(path)
    except (OSError, ValueError):
        return False
    return found.st_uid == os.geteuid() and not found.st_mode & 0o022


def _end(text: str) -> tuple[object, int]:
    """The tables have an address as 32-bit words in the host's byte order."""
    host, port = text.split(":")
    words = (struct.pack("=I", int(host[at : at + 8], 16)) for at in range(0, len(host), 8))
    return _address(b"".join(words)), int(port, 16)


def _address(host: str | bytes) -> object:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address
