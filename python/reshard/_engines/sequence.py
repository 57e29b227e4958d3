"""How a staged version is loaded, in every engine and for followers and trainers alike.

The serving process leads it, since some ranks, such as a pipeline's stages, must never wait for each other.
See `journal/one-sequence.md`.
"""

from __future__ import annotations

import time
from typing import Protocol

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline

#: For so long the catalog's word on a version stands, unless the load has had to wait.
FRESH_S = 1.0
#: How long ranks wait for that word. Requests may be waiting too, so a load gives way to an outage soon.
CATALOG_S = 10.0
UNFINISHED = "running requests haven't finished in time; raise the timeout"


class Superseded(reshard.Conflict):
    """The replica's other servers are waiting to load a later version."""

    def __init__(self, version: int) -> None:
        super().__init__(f"the servers that share this one's experts are waiting to load version {version}")
        self.version = version


class Load(Protocol):
    """One load, as all of a server's ranks take part in it."""

    async def hold(self) -> str | None:
        """Let nothing begin that the load would wait for. Say what it still waits for, after a short wait."""

    async def confirm(self) -> None:
        """Have the ranks call `ask_catalog`."""

    async def write(self) -> int:
        """Write and label the version, and end the hold. Return how many tokens are computed again."""

    async def release(self) -> None:
        """End the hold, if there is one."""


async def run(load: Load, timeout: float | None) -> int:
    """The caller has just asked the catalog. No rank writes before all can, or on an older word than that."""
    deadline, confirmed_at, has_waited = Deadline(timeout, TRANSFER_TIMEOUT), time.monotonic(), False
    try:
        while True:
            obstacle = await load.hold()
            if obstacle and not deadline.left():
                raise reshard.Timeout(obstacle)
            if (has_waited and not obstacle) or time.monotonic() > confirmed_at + FRESH_S:
                await load.confirm()
                confirmed_at = time.monotonic()
            if not obstacle:
                return await load.write()
            has_waited = True
    except BaseException:
        await load.release()
        raise


def ask_catalog(store: reshard.Store, model: str, pin: str | None, version: int) -> None:
    """Raise if the version must not be loaded any more, by the rule of `reshard follow`."""
    if objection := store._native.objection(model, pin, version, CATALOG_S):
        raise reshard.NotFound(f"version {version} isn't loaded, since {objection}")
