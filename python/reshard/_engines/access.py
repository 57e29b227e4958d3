"""Who may drive an engine over HTTP. `journal/engine-token.md` has the reasons."""

from __future__ import annotations

import hmac
import json
from http import HTTPStatus
from typing import Any

from reshard import _native
from reshard._errors import Error

from .asgi import Scope

REFUSAL = (
    "this call needs the engine's token: run a follower or trainer on the engine's host, as its user and "
    "with its $RESHARD_RUNTIME_DIR, or give both sides the same $RESHARD_ENGINE_TOKEN; a call of your own "
    "gives that, or else the file engine.token in the runtime folder, in the header X-Reshard-Token"
)
STALE = "this call was signed for another replica or time, or has been made before"


def proved(route: str, fields: dict[str, Any], challenge: str) -> dict[str, Any]:
    """A call's fields, with the proof that a holder of the token has made it. That is good once."""
    return {**fields, "proof": _native.engine_proof(route, json.dumps(fields), challenge)}


def refusal(scope: Scope, route: str, fields: object) -> tuple[HTTPStatus, dict[str, Any]] | None:
    """The answer to a call that may not be made. `fields` is the part of its body that may have a proof."""
    try:
        is_granted, challenge = (True, None) if shows_token(scope) else _admit(scope, route, fields)
    except Error as error:
        return HTTPStatus.INTERNAL_SERVER_ERROR, {"reshard_error": str(error)}
    if challenge is not None:
        return HTTPStatus.UNAUTHORIZED, {"reshard_error": STALE, "challenge": challenge}
    return None if is_granted else (HTTPStatus.FORBIDDEN, {"reshard_error": REFUSAL})


def shows_token(scope: Scope) -> bool:
    """A server's own API key may take up `Authorization`, so there is a second header."""
    headers, token = dict(scope["headers"]), _native.engine_token().encode()
    return hmac.compare_digest(headers.get(b"x-reshard-token", b""), token) or hmac.compare_digest(
        headers.get(b"authorization", b""), b"Bearer " + token
    )


def _admit(scope: Scope, route: str, fields: object) -> tuple[bool, str | None]:
    if not isinstance(fields, dict) or not isinstance(proof := fields.get("proof"), str):
        return False, None
    signed = json.dumps({key: it for key, it in fields.items() if key != "proof"})
    _, port = scope.get("server") or (None, None)
    try:
        return _native.engine_admit(route, signed, proof, port or 0)
    except ValueError:
        return False, None
