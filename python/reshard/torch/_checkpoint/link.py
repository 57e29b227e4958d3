"""A store that follows a checkpoint writer or reader into another process."""

from __future__ import annotations

import hashlib
import os
import time
from multiprocessing.reduction import ForkingPickler
from typing import Any

from reshard import InvalidArgument, Store, Unavailable, connect
from reshard._arguments import ASK_TIMEOUT, Deadline, refuse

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
        #: The caller's store's. A child or a pickle copies them, and so saves as the same trainer.
        self.claims = store._claims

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

    def __deepcopy__(self, _: object) -> Link:
        """A copy of a writer keeps the caller's store, whose `close` waits for its saves."""
        return self

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_stores": {}}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self.claims.keep_only_the_made()

    def _for_a_child(self) -> tuple[Any, ...]:
        return _receive, (self.__getstate__(), _urls.get(self._url_hash))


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
