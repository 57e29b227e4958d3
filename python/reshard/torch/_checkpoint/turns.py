"""The order of this process's saves.

torch gives each asynchronous save a thread of its own, and nothing orders those threads. Saves of one model
would fence each other or commit backwards, and saves on one process group would mix their collectives.
"""

from __future__ import annotations

import functools
import threading
from collections.abc import Hashable
from concurrent.futures import ThreadPoolExecutor

from torch.distributed.checkpoint._async_thread_executor import _ThreadBasedAsyncCheckpointExecutor

from reshard import Timeout
from reshard._arguments import Deadline

from .calls import unknown_torch

#: How torch names a thread that runs one asynchronous save and then ends.
SAVING_THREAD_PREFIX = "AsyncCheckpointExecutor"

_lock = threading.Lock()
#: In the order of their calls. Turns that are over are dropped when the next is taken.
_turns: list[Turn] = []


class Turn:
    """A save's place in the order.

    It lasts until the save's thread ends, since no hook runs after the last collective or a planner's error.
    """

    def __init__(self, model: Hashable) -> None:
        self._model = model
        self._thread: threading.Thread | None = None
        #: Set once the save has reached its thread, or never will.
        self._settled = threading.Event()
        with _lock:
            _turns[:] = [turn for turn in _turns if not turn._is_over()]
            self._earlier = list(_turns)
            _turns.append(self)

    @staticmethod
    def of_this_thread() -> Turn | None:
        with _lock:
            return next((turn for turn in _turns if turn._thread is threading.current_thread()), None)

    def take_up(self, *, thread_ends_with_it: bool) -> None:
        """Say that this thread runs the save. If it will live on, the save is a blocking call."""
        if thread_ends_with_it:
            self._thread = threading.current_thread()
        self._settled.set()

    def drop(self) -> None:
        """End the turn, unless a thread has taken it up."""
        self._settled.set()

    def wait(self, deadline: Deadline, *, for_all_models: bool) -> None:
        """Return when the earlier saves have ended, whether they succeeded or not."""
        for turn in self._earlier:
            if (for_all_models or turn._model == self._model) and not turn._ends_within(deadline):
                raise Timeout(
                    "an earlier asynchronous save of this process is still running, so this one saved "
                    "nothing; wait for that save's result first, or give a longer timeout"
                )
        # Otherwise each turn would keep all those before it alive.
        self._earlier = [turn for turn in self._earlier if not turn._is_over()]

    def _is_over(self) -> bool:
        return self._settled.is_set() and not (self._thread and self._thread.is_alive())

    def _ends_within(self, deadline: Deadline) -> bool:
        # A future's callback runs on the thread of the save that has just ended.
        if self._thread is threading.current_thread():
            return True
        if self._settled.wait(_limit(deadline)) and self._thread:
            self._thread.join(_limit(deadline))
        return self._is_over()


def on_a_saving_thread() -> bool:
    return threading.current_thread().name.startswith(SAVING_THREAD_PREFIX)


@functools.cache
def check_saving_threads_are_known() -> None:
    """Raise unless a thread that torch starts for a save is known for one. Otherwise no save would wait."""
    executor = getattr(_ThreadBasedAsyncCheckpointExecutor(), "_executor", None)
    if isinstance(executor, ThreadPoolExecutor):
        with executor:
            if executor.submit(on_a_saving_thread).result():
                return
    raise unknown_torch("torch's saving threads can't be told from others, so saves can't be kept in order")


def _limit(deadline: Deadline) -> float:
    return min(deadline.left(), threading.TIMEOUT_MAX)
