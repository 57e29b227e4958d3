"""How a trainer's calls pass an engine's guard."""

from __future__ import annotations

from collections.abc import Callable
from http import HTTPStatus
from typing import Any, TypeVar

import requests

import reshard
from reshard._engines.access import proved
from reshard._engines.asgi import fields_of

T = TypeVar("T")

#: How often a call is signed, if the server wants another challenge each time.
MAX_SIGNINGS = 3

#: The last that each address has given.
_challenges: dict[object, str] = {}


def signed(client: object, route: str, fields: dict[str, Any], send: Callable[[dict[str, Any]], T]) -> T:
    """Call `send` with the fields and their proof. A server that asks for a new proof has done nothing."""
    address = getattr(client, "base_url", None)
    for _ in range(MAX_SIGNINGS):
        try:
            return send(proved(route, fields, _challenges.get(address, "")))
        except requests.HTTPError as error:
            if error.response is None or error.response.status_code != HTTPStatus.UNAUTHORIZED:
                raise
            if not (challenge := fields_of(error.response.content).get("challenge")):
                raise
            _challenges[address] = str(challenge)
    raise several_replicas(address or "the client")


def several_replicas(address: object) -> reshard.Error:
    return reshard.InvalidArgument(
        f"{address} reaches several replicas of vLLM, and a call would update only one; "
        "give the client a replica's own address"
    )
