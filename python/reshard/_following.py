"""Keeping a replica of an inference engine at a model's newest version, or at a pin."""

from __future__ import annotations

from typing import TYPE_CHECKING, Literal, NamedTuple, get_args

from . import _native
from ._arguments import TRANSFER_TIMEOUT, Deadline, refuse
from ._closing import Closing

if TYPE_CHECKING:
    from ._store import Store

#: What a load does with the requests that an engine is running.
Running = Literal["recompute", "keep", "finish"]


def running_of(given: Running) -> Running:
    if not isinstance(given, str) or given not in get_args(Running):
        raise refuse("running", '"recompute", "keep" or "finish"', given)
    return given


class ReplicaUpdate(NamedTuple):
    """What one version has cost a replica.

    Attributes:
        version: Its number.
        received_bytes: What all ranks pulled.
        stage_s: The seconds that staging took, while the engine served.
        queued_s: The seconds that it then waited for its turn.
        pause_s: The seconds that the engine took to load it and reset its caches, with any wait for running
            requests to finish.
        recomputed_tokens: The tokens of running requests whose KV cache it dropped, and computes again.
    """

    version: int
    received_bytes: int
    stage_s: float
    queued_s: float
    pause_s: float
    recomputed_tokens: int


class ReplicaStatus(NamedTuple):
    """How a replica is doing.

    Attributes:
        version: The version that it serves, or None.
        wanted: The newest version, or the pin's, as the cluster last said.
        behind: How many versions, or moves of the pin, it has missed.
        ready: Whether it has a version, and isn't too far behind.
        error: What keeps it from following, or None.
        last_update: What its last update cost, or None.
    """

    version: int | None
    wanted: int | None
    behind: int
    ready: bool
    error: str | None
    last_update: ReplicaUpdate | None


class Follower(Closing):
    """From `Store.follow`. It works in the background until it or its store is closed."""

    def __init__(self, store: Store, model: str, native: _native.Follower) -> None:
        # A store that nobody refers to closes all that it has opened.
        self._store, self._model, self._native = store, model, native
        _RUNNING.add(self)

    def status(self) -> ReplicaStatus:
        """Return how the replica is doing. It raises if the cluster or the engine has refused this."""
        version, wanted, behind, ready, error, update = self._native.status()
        last_update = None if update is None else ReplicaUpdate(*update)
        return ReplicaStatus(version, wanted, behind, ready, error, last_update)

    def wait(self, version: int | str | None = None, *, timeout: float | None = None) -> int:
        """Wait until the replica is ready, and return its version.

        With `version` it must have that one, or without a pin a later one. A `Timeout` names the obstacle.
        """
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        number = None if version is None else self._store._number(self._model, version, deadline)
        return self._native.wait(number, deadline.left())

    def close(self) -> None:
        """Stop following. The replica keeps its version, and stays as ready as it is."""
        _RUNNING.discard(self)
        self._native.close()


#: A follower must go on even if its caller keeps no reference to it.
_RUNNING: set[Follower] = set()
