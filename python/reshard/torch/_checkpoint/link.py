"""A store that follows a checkpoint writer or reader into another process."""

from __future__ import annotations

import os
from typing import Any

from reshard import Store, connect
from reshard._arguments import refuse


class Link:
    """The caller's store in the caller's process, and a new one like it after a fork or a pickle."""

    def __init__(self, store: Store, timeout: float | None) -> None:
        if not isinstance(store, Store):
            raise refuse("store", "the result of reshard.connect()", store)
        #: Names the cluster, without the credential.
        self.cluster = repr(store)
        self._arguments = {**store._connect_arguments(), "timeout": timeout}
        self._stores = {os.getpid(): store}

    def store(self) -> Store:
        """It connects on first use, since an error while unpickling would end torch's saving process."""
        if os.getpid() not in self._stores:
            self._stores = {os.getpid(): connect(**self._arguments)}
        return self._stores[os.getpid()]

    def opened(self) -> Store | None:
        """This process's store, if it has one already."""
        return self._stores.get(os.getpid())

    def __getstate__(self) -> dict[str, Any]:
        return {**vars(self), "_stores": {}}
