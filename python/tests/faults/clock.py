"""A monotonic clock that a test can hold back, so that a busy machine uses up no time limit of a program."""

import ctypes
import mmap
import sys

from .rig import HERE, Host, shell

#: A limit of 2.5 s then outlasts `PATIENCE`, and a wait of a few milliseconds still ends.
SLOWED_BY = 50


class Clock:
    """That of the programs which start on a host from now on."""

    def __init__(self, host: Host) -> None:
        shim, path = host.folder.with_suffix(".clock.so"), host.folder.with_suffix(".clock")
        shell(f"gcc -shared -fPIC -O2 -o {shim} {HERE}/slowclock.c -ldl")
        path.write_bytes((2**63 - 1).to_bytes(8, sys.byteorder))
        with path.open("r+b") as file:
            self._limit = ctypes.c_int64.from_buffer(mmap.mmap(file.fileno(), 0))
        host.enter += ["env", f"LD_PRELOAD={shim}", f"CLOCK_FILE={path}", f"SLOWED_BY={SLOWED_BY}"]

    def slow_down_at(self, moment: float) -> None:
        """It keeps to `time.monotonic` up to that moment, and then crawls."""
        self._limit.value = int(moment * 1e9)
