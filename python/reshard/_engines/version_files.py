"""Reading the small files of each version that an engine is to load."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Iterable

import numpy as np

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline
from reshard._files import FILE_PREFIX
from reshard._info import file_size


class VersionFiles:
    """One reader for all versions whose files have the same sizes. Any thread may call it.

    A reader goes through the host's node, which may be all that an engine can reach. For a new one the node
    would wait for others, and then report that the host has read the version whole.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._reader: reshard.Reader | None = None
        self._files: list[reshard.Shard] = []
        self._opened_for: object = None

    def read(
        self,
        store: reshard.Store,
        model: str,
        info: reshard.Info,
        names: Iterable[str],
        timeout: float | None,
    ) -> dict[str, bytes]:
        """The contents of these files, all of which the version has."""
        sizes = {it: file_size(info, it) or 0 for it in names}
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        if not self._lock.acquire(timeout=min(deadline.left(), threading.TIMEOUT_MAX)):
            raise reshard.Timeout(f"the files of model {model!r} are still being read for another version")
        with contextlib.ExitStack() as stack:
            stack.callback(self._lock.release)
            if (reader := self._reader) is None or self._opened_for != (store, model, sizes):
                self.close()
                self._files = [reshard.Shard(FILE_PREFIX + it, np.empty(sizes[it], np.uint8)) for it in sizes]
                reader = self._reader = store._unlisted_reader(model, self._files, deadline.left())
                self._opened_for = store, model, sizes
            with reader.stage(info.version, lease=True, timeout=deadline.left()) as staged:
                staged.apply(deadline.left())
            return {it.name.removeprefix(FILE_PREFIX): it.array.tobytes() for it in self._files}

    def close(self) -> None:
        """The next read opens another reader."""
        reader, self._reader = self._reader, None
        if reader is not None:
            reader.close()
