"""Summing memory that other processes can write, whenever the cluster asks who has which version."""

import atexit
import contextlib
import threading
import weakref
from collections.abc import Callable

from . import _native
from ._errors import InvalidArgument

#: How many seconds an exit waits for a pass over shared memory.
SUMMED_WITHIN = 30
_THREAD_NAME = "reshard.roll_calls"


class Checker:
    """Checks one listed target. It has no thread until it is started, and keeps no target alive."""

    def __init__(self, is_overwritten: Callable[[], bool]) -> None:
        self._is_overwritten = weakref.WeakMethod(is_overwritten)
        self._started = threading.Lock()

    def start(self, listed: _native.Reader | _native.Listing) -> None:
        """Check from now until `listed` is closed. Only the first call has an effect."""
        # Another thread may have closed it, or the interpreter may be exiting.
        with contextlib.suppress(InvalidArgument, RuntimeError):
            if self._started.acquire(blocking=False) and (calls := listed.roll_calls()) is not None:
                threading.Thread(target=self._answer, args=[calls], name=_THREAD_NAME, daemon=True).start()

    def _answer(self, calls: _native.RollCalls) -> None:
        with contextlib.suppress(InvalidArgument):
            while True:
                calls.wait()
                calls.answer(self._check())

    def _check(self) -> bool:
        is_overwritten = self._is_overwritten()
        return is_overwritten is None or is_overwritten()


@atexit.register
def _outwait_checks() -> None:
    """It runs after the package's own handler, which ends the waits. An exit must not unwind a sum."""
    for thread in threading.enumerate():
        if thread.name == _THREAD_NAME:
            thread.join(SUMMED_WITHIN)
