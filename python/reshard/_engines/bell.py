"""How ranks tell their HTTP server that a version is staged, without waiting for the end of a step.

A ring only lets the load be asked for sooner. The load checks what is staged by itself, and ranks that can't
reach the bell, as from another host, are asked between steps.
"""

from __future__ import annotations

import asyncio
import contextlib
import json
import secrets
import socket
from collections.abc import Callable, Iterator
from concurrent.futures import Future

from .errand import Steps, aside

#: A rank gives up on a server that takes no message for this long.
RING_S = 1.0


@contextlib.contextmanager
def listening(ranks: int) -> Iterator[tuple[str, asyncio.Future[int | None]]]:
    """Give a bell's address, and the bytes that all ranks have pulled, or None once any has more to do."""
    loop, name, secret = asyncio.get_running_loop(), f"reshard-{secrets.token_hex(8)}", secrets.token_hex(16)
    outcome: asyncio.Future[int | None] = loop.create_future()
    heard: list[int] = []

    def hear() -> None:
        given, _, text = bell.recv(256).partition(b" ")
        if outcome.done() or not secrets.compare_digest(given, secret.encode()):
            return
        if (pulled := json.loads(text)) is None:
            return outcome.set_result(None)
        heard.append(pulled)
        if len(heard) == ranks:
            outcome.set_result(sum(heard))

    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as bell:
        bell.bind(f"\0{name}")
        loop.add_reader(bell, hear)
        try:
            yield f"{name} {secret}", outcome
        finally:
            loop.remove_reader(bell)


def ringing(address: str, stage: Callable[[], int | None]) -> Steps[int | None]:
    """Stage on another thread, and ring with the bytes pulled. With None, the rank has more to do."""

    def ring(staged: Future[int | None]) -> None:
        name, secret = address.split()
        pulled = None if staged.exception() else staged.result()
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as it, contextlib.suppress(OSError):
            it.settimeout(RING_S)
            it.sendto(f"{secret} {json.dumps(pulled)}".encode(), f"\0{name}")

    return aside(stage, then=ring)
