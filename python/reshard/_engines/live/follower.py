"""Keeps a model's newest version ready for weights that an engine is computing with."""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable, Sequence
from typing import NamedTuple

import reshard
from reshard import _native
from reshard._arguments import TRANSFER_TIMEOUT, Deadline

from ..follower import Ahead, Follower


class _Ready(NamedTuple):
    staged: reshard.Staged
    checked: _native.Checked


class LiveFollower(Follower):
    """It stages a version and sums the weights while they serve. Only `write` changes them."""

    def __init__(
        self,
        open_reader: Callable[[], reshard.Reader],
        info: reshard.Info,
        ahead: Ahead,
        log: logging.Logger,
        look: Callable[[reshard.Info], None] = lambda _: None,
        *,
        is_written: bool = True,
    ) -> None:
        """It waits for nothing, and starts frozen at `info`, which the weights have if it `is_written`."""
        self._open_reader, self._written = open_reader, info.version if is_written else 0
        self._ready: _Ready | None = None
        self._received = 0
        self._opening, self._is_open = threading.Lock(), False
        self._start(info.version, ahead, log, look)

    @classmethod
    def after(
        cls,
        old: Follower,
        open_reader: Callable[[], reshard.Reader],
        info: reshard.Info,
        log: logging.Logger,
        look: Callable[[reshard.Info], None] = lambda _: None,
        *,
        is_written: bool = True,
    ) -> LiveFollower:
        """It closes the follower of the buffers on its own thread, and then forgets it."""
        unclosed = [old]

        def open_next() -> reshard.Reader:
            while unclosed:
                unclosed.pop().close()
            return open_reader()

        return cls(open_next, info, old.ahead, log, look, is_written=is_written)

    def received_bytes(self) -> int:
        return self._received

    def fetch(self, info: reshard.Info, deadline: Deadline, pin: str | None = None) -> None:
        self._open(deadline)
        super().fetch(info, deadline, pin)

    def check_again(self, timeout: float | None) -> None:
        with self._using:
            staged = self._staged().staged
            self._ready = _Ready(staged, staged._check(timeout))

    def copy(self, shards: Sequence[reshard.Shard]) -> None:
        """Copy parts of the version that `write` would write to other arrays."""
        with self._using:
            self._staged().staged.copy(shards)

    def write(self) -> None:
        """If it raises, the weights may be of no version."""
        with self._using:
            (staged, checked), self._ready = self._staged(), None
            with staged:
                self._written = staged.version
                staged._write(checked)

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify_all()
            if self._is_open:
                self._reader.close()
        self._thread.join()
        with self._opening, self._using:
            self._ready = None

    def _staged(self) -> _Ready:
        if self._ready is None:
            raise reshard.Conflict("no version is staged")
        return self._ready

    def _open(self, deadline: Deadline) -> None:
        if not self._opening.acquire(timeout=min(deadline.left(), threading.TIMEOUT_MAX)):
            raise reshard.Timeout("the cluster hasn't answered about the version that the weights have")
        try:
            if self._is_open:
                return
            reader = self._open_reader()
            reader._set_live()
            with self._changed:
                self._reader, self._is_open = reader, True
                if self._closed:
                    return reader.close()
            if self._written:
                reader._native.assume(self._written, reader._arrays, deadline.left())
            # The first version's buffers are gone by now, but the allocator would keep the small ones.
            _native.trim_heap()
        finally:
            self._opening.release()

    def _take_next(self) -> None:
        # It opens straight after the pause, even if it stages nothing ahead: the version may soon be gone.
        with self._changed:
            self._changed.wait_for(lambda: self._frozen_at is None or self._closed)
        self._open(Deadline(None, TRANSFER_TIMEOUT))
        super()._take_next()

    def _version(self) -> int | None:
        return ready.staged.version if (ready := self._ready) else None

    def _newest(self) -> int:
        return self._version() or self._written

    def _forget(self, cancelled: reshard.Staged) -> None:
        if self._ready is not None and self._ready.staged is cancelled:
            self._ready = None

    def _take(self, staged: reshard.Staged, timeout: float | None) -> None:
        old, self._ready = self._ready, None
        if old is not None:
            old.staged.close()
        try:
            self._ready = _Ready(staged, staged._check(timeout))
        except BaseException:
            staged.close()
            raise
        self._received = staged._native.received_bytes()
