"""How a rank that is too busy to answer shows that it isn't hung.

A server may have several processes, so the sign is an empty file, whose time is the host's monotonic clock.
Only work sets it, so a rank that is stopped, or waits for another, shows nothing.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Iterable, Iterator
from typing import TypeVar

from .asgi import Scope

T = TypeVar("T")

#: The shortest gap between two of a rank's signs.
EVERY_S = 0.5

_path: str | None = None
_shown_at = 0.0


def path_for(scope: Scope) -> str:
    """The same in all processes of the server that a request has come to."""
    host, port = scope.get("server") or (None, None)
    network = os.stat("/proc/self/ns/net").st_ino
    return f"/dev/shm/reshard-progress-{network}-{host if port else None}-{port}"


@contextlib.contextmanager
def watching(path: str) -> Iterator[None]:
    """The file exists only in this block. Without it, a busy rank is taken for a silent one."""
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o600))
        os.utime(path, (0, 0), follow_symlinks=False)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            os.unlink(path)


def idle_s(path: str) -> float:
    """For how long no rank on this host has shown progress."""
    with contextlib.suppress(OSError):
        found = os.lstat(path)
        if found.st_uid == os.geteuid() and (idle := time.monotonic() - found.st_mtime) > -EVERY_S:
            return max(idle, 0)
    return float("inf")


def show_at(path: str | None) -> None:
    """In a rank, as an update begins."""
    global _path
    _path = path


def note() -> None:
    """Call it for each tensor, in any loop that keeps a rank from answering."""
    global _shown_at
    if _path is not None and (now := time.monotonic()) > _shown_at + EVERY_S:
        _shown_at = now
        with contextlib.suppress(OSError):
            os.utime(_path, (now, now), follow_symlinks=False)


def noting(items: Iterable[T]) -> Iterator[T]:
    for it in items:
        note()
        yield it
