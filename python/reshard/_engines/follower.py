"""Keeps a rank's host buffers at a model's newest version, while the engine serves an older one."""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable
from typing import Literal

import reshard
from reshard._arguments import Deadline, selector

#: The pause after a failed pull, so that an outage doesn't make the thread spin.
RETRY_S = 1.0
#: How long a version that was only pulled is held for an update that may never come.
UNASKED_S = 600.0

#: What the thread does about a newer version. "pull" brings it to the host but not into the buffers, from
#: where an older version would have to come whole.
Ahead = Literal["fill", "pull", "nothing"]


class Follower:
    """A reader, and the thread that gives it each new version. Only one of them uses the reader at a time.

    That is the thread while it has `_staging`, and else the engine once it has frozen the buffers. The lock
    is never held over the network, so that a wait for it needs no deadline.
    """

    def __init__(
        self,
        reader: reshard.Reader,
        frozen_at: int,
        ahead: Ahead,
        log: logging.Logger,
        look: Callable[[reshard.Info], None] = lambda _: None,
    ) -> None:
        """The thread calls `look` with each version that it has pulled."""
        # Pinned buffers are the process's own, though the kernel lists them as shared.
        reader._native.set_arrays_private(True)
        self._reader = reader
        self._start(frozen_at, ahead, log, look)

    def _start(
        self, frozen_at: int, ahead: Ahead, log: logging.Logger, look: Callable[[reshard.Info], None]
    ) -> None:
        self.ahead, self._log, self._look = ahead, log, look
        self._changed = threading.Condition()
        #: Held while the engine uses the reader. Only `close` waits for it, once it has cancelled that use.
        self._using = threading.Lock()
        #: What the thread is pulling or waiting for, which is a version above the buffers'.
        self._staging: reshard.Staged | None = None
        self._is_cancelled = self._is_taking = False
        #: The only version that the buffers may take for now, because the engine is about to copy them.
        self._frozen_at: int | None = frozen_at
        self._info: reshard.Info | None = None
        #: Why the thread's last pull failed, if it did.
        self._failure: str | None = None
        self._closed = False
        self._thread = threading.Thread(target=self._run, name="reshard-follower", daemon=True)
        self._thread.start()

    def is_pulling(self, version: int) -> bool:
        """Whether the buffers are on their way to a committed version. It never waits."""
        return (
            self._failure is None
            and self._frozen_at is None
            and (self._is_taking or self._newest() < version)
        )

    def has(self, version: int) -> bool:
        """Whether a pause would load this version. It never waits."""
        return not self._is_taking and self._version() == version

    def received_bytes(self) -> int:
        """What the version in the buffers has cost."""
        return read.received_bytes if (read := self._reader.last_read) else 0

    def freeze(self, version: int) -> reshard.Info | None:
        """Let no other version into the buffers until `thaw`. Describe this one, if they have it."""
        with self._changed:
            self._frozen_at = version
            return self._info if self.has(version) else None

    def fetch(self, info: reshard.Info, deadline: Deadline, pin: str | None = None) -> None:
        """Freeze the buffers at a version that the caller holds, and bring them to it.

        Under `reshard follow` it fails if no store gives that, and the newest or the `pin`'s is another.
        """
        with self._changed:
            self._frozen_at = info.version
            self._changed.notify_all()
            # A thread that waits for something newer than the buffers is most likely pulling this one.
            if self._is_taking or info.version > self._newest():
                self._changed.wait_for(lambda: self._staging is None, deadline.left())
            if (staging := self._staging) is not None:
                staging.close()
                self._is_cancelled = True
                self._changed.notify_all()
                self._changed.wait_for(lambda: self._staging is None)
                self._forget(staging)
        with self._using:
            if self._version() != info.version:
                self._fill(info.version, deadline, pin)

    def check_again(self, timeout: float | None) -> None:
        """Mend whatever other code has written since the version was staged. None reaches buffers."""

    def write(self) -> None:
        """For a pause. Buffers have the version already."""

    def thaw(self) -> None:
        """Follow the newest version again."""
        with self._changed:
            self._frozen_at = None
            self._changed.notify_all()

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._reader.close()
            self._changed.notify_all()
        with self._using:
            self._thread.join()

    def abandon(self, *, is_unmapped: bool) -> None:
        """It writes only when asked, so it needn't have ended unless memory that it sums may be unmapped."""
        if is_unmapped:
            return self.close()
        threading.Thread(target=self.close, name="reshard-closing", daemon=True).start()

    def _fill(self, version: int, deadline: Deadline, pin: str | None) -> None:
        if self.ahead == "fill":
            staged = self._reader.stage(version, lease=True, timeout=deadline.left())
        else:
            or_else = selector(None, version - 1) if pin is None else selector(pin)
            staged = self._reader._stage(or_else, deadline.left(), True, preferred=version)
        self._take(staged, deadline.left())
        self._info, self._failure = staged.info, None
        if self._info.version != version:
            raise reshard.NotFound(f"no store gives it, and version {self._info.version} has replaced it")

    def _version(self) -> int | None:
        """What a pause would load."""
        return self._reader.version

    def _newest(self) -> int:
        return self._version() or 0

    def _take(self, staged: reshard.Staged, timeout: float | None) -> None:
        """Make it what a pause would load. Nobody else closes it."""
        with staged:
            staged.apply(timeout)

    def _forget(self, cancelled: reshard.Staged) -> None:
        """The thread may have taken it just before it was closed. Buffers don't mind."""

    def _run(self) -> None:
        while not self._closed:
            try:
                self._take_next()
                self._failure = None
            except Exception as error:
                with self._changed:
                    # The engine cancels a pull by closing it, which is no failure.
                    if self._closed or self._is_cancelled or self._frozen_at is not None:
                        continue
                    if repr(error) != self._failure:
                        self._log.warning("reshard can't stage the next version, and keeps trying: %r", error)
                    self._failure = repr(error)
                    self._changed.wait(RETRY_S)

    def _is_decided(self) -> bool:
        """Whether a version that was pulled can now be put in the buffers, or dropped."""
        is_asked = self._frozen_at not in (None, self._newest())
        return self.ahead == "fill" or is_asked or self._is_cancelled or self._closed

    def _take_next(self) -> None:
        with self._changed:
            self._changed.wait_for(
                lambda: (self._frozen_at is None and self.ahead != "nothing") or self._closed
            )
            self._is_cancelled = False
            self._staging = staging = self._reader.stage(after=self._newest(), wait=False, lease=True)
        try:
            self._look(info := staging.info)
            with self._changed:
                if not self._changed.wait_for(self._is_decided, UNASKED_S):
                    self._frozen_at = self._newest()
                self._is_taking = self._frozen_at in (None, info.version) and not self._is_cancelled
            if self._is_taking:
                self._info = None
                self._take(staging, None)
                self._info = info
        finally:
            if not self._is_taking:
                staging.close()
            with self._changed:
                self._staging, self._is_taking = None, False
                self._changed.notify_all()
