"""Lets one of an HTTP server's processes update the engine at a time.

An update outlives a follower that dies or gives up, and the next call may come to another process. The steps
of two updates must not mix: one's end of the pause could come just before the other's write.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
from collections.abc import Iterator

from reshard._errors import Conflict

BUSY = "another process of the server is still busy with an earlier update"


@contextlib.contextmanager
def exclusively(engine: str) -> Iterator[None]:
    """`engine` is a name that only this server's processes have. One that dies lets the next go on.

    It doesn't wait, since a call that waited could be overtaken, and then take the replica back.
    """
    path = f"/dev/shm/reshard-updating-{engine}"
    with open(os.open(path, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600), "rb", 0) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(BUSY) from None
        # Its last holder may have removed it since it was opened.
        if not os.fstat(file.fileno()).st_nlink:
            raise Conflict(BUSY)
        try:
            yield
        finally:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(path)
