"""A store that follows a checkpoint writer or reader into another process."""

from __future__ import annotations

import hashlib
import os
import time
from contextlib import suppress
from multiprocessing.reduction import ForkingPickler
from typing import Any

from reshard import InvalidArgument, Store, Unavailable, connect
from reshard._arguments import ASK_TIMEOUT, Deadline, refuse
from reshard._store import FirstLaunch

from .launches import SharedLaunch, Sights, first_launches, share_sights, shared_launch, sights_of

RECONNECT_PAUSE_S = 0.2
#: The URLs that this process has been given, by their hashes. A pickle has only the hash.
_urls: dict[bytes, str] = {}


class Link:
    """The caller's store in the caller's process, and a new one like it after a fork or a pickle."""

    def __init__(self, store: Store, timeout: float | None) -> None:
        if not isinstance(store, Store):
            raise refuse("store", "the result of reshard.connect()", store)
        #: Names the cluster, without the credential.
        self.cluster = repr(store)
        self._arguments = {**store._connect_arguments()}
        self._timeout = timeout
        self._url_hash = _remember(self._arguments.pop("url"))
        self._stores = {os.getpid(): store}
        #: Those of the caller's store, when this was pickled.
        self._inherited: dict[str, FirstLaunch] = {}
        self._sights = Sights()
        #: A child that has this is the same trainer as its parent. A plain pickle can't take it along.
        self.shared_launch: SharedLaunch | None = None
        #: Whether a child must report its launch, as a writer's does unless that is a plain pickle.
        self._must_report = False

    def share_launch(self, model: str) -> None:
        """Nothing announces a fork, so a writer does this at once. Its own saves need no shared memory."""
        self._must_report = True
        with suppress(OSError, RuntimeError):
            self.shared_launch = shared_launch(self.store(), model)

    def store(self) -> Store:
        """It connects on first use, since an error while unpickling would end torch's saving process."""
        if os.getpid() not in self._stores:
            store = self._connect()
            if self._url_hash not in _urls and (found := repr(store)) != self.cluster:
                store.close()
                raise InvalidArgument(
                    f"a pickle has no credential, and this process connects to {found}; set $RESHARD_URL to "
                    f"a URL of {self.cluster}"
                )
            store._first_launches = self.first_launches()
            share_sights(store, self._inherited_sights())
            self._stores = {os.getpid(): store}
        return self._stores[os.getpid()]

    def _connect(self) -> Store:
        """Wait for a cluster that is restarting, as the caller's own store would."""
        deadline = Deadline(self._timeout, ASK_TIMEOUT)
        while True:
            try:
                return connect(_urls.get(self._url_hash), **self._arguments, timeout=deadline.left())
            except Unavailable:
                if deadline.left() <= 2 * RECONNECT_PAUSE_S:
                    raise
            time.sleep(RECONNECT_PAUSE_S)

    def opened(self) -> Store | None:
        """This process's store, if it has one already."""
        return self._stores.get(os.getpid())

    def first_launches(self) -> dict[str, FirstLaunch]:
        """By model, the launch that the next save continues. It doesn't connect."""
        return next(map(first_launches, self._stores.values()), self._inherited)

    def sights(self) -> Sights:
        """What the next first save goes by. It doesn't connect."""
        return self._inherited_sights() if self.opened() is None else self._own_sights()

    def _inherited_sights(self) -> Sights:
        """What a child knows by its parent. If it couldn't report its launch, the next would be refused."""
        return Sights() if self._must_report and not self.shared_launch else self._own_sights()

    def _own_sights(self) -> Sights:
        return next(map(sights_of, self._stores.values()), self._sights)

    def __deepcopy__(self, _: object) -> Link:
        """A copy of a writer keeps the caller's store, whose `close` waits for its saves."""
        return self

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {
            "_stores": {},
            "_inherited": self.first_launches(),
            "_sights": self._own_sights(),
            "shared_launch": None,
            "_must_report": False,
        }

    def _for_a_child(self) -> tuple[Any, ...]:
        state = self.__getstate__() | {
            "shared_launch": self.shared_launch,
            "_must_report": self._must_report,
            "_sights": self._inherited_sights(),
        }
        return _receive, (state, _urls.get(self._url_hash))


def _remember(url: str) -> bytes:
    _urls[digest := hashlib.sha256(url.encode()).digest()] = url
    return digest


def _receive(state: dict[str, Any], url: str | None) -> Link:
    link = Link.__new__(Link)
    vars(link).update(state)
    if url is not None:
        _remember(url)
    return link


# Only `multiprocessing`, by which torch reaches its saving process, passes the credential on.
ForkingPickler.register(Link, Link._for_a_child)
