"""The order of this process's saves.

torch gives each asynchronous save a thread of its own, and nothing orders those threads. Saves of one model
would fence each other or commit backwards, and saves on one process group would mix their collectives.
Saves in process mode would take each other's answers from the one pipe to torch's saving process.
"""

from __future__ import annotations

import threading
from collections.abc import Hashable

from reshard import Timeout
from reshard._arguments import Deadline

_lock = threading.Lock()
#: In the order of their calls. Turns that are over are dropped when the next is taken.
_turns: list[Turn] = []


class Turn:
    """A save's place in the order.

    It lasts until the save's thread ends, since no hook runs after the last collective or a planner's error.
    `model` is None for another kind of writer's save, which matters only to those in process mode.
    """

    def __init__(self, model: Hashable, *, in_a_process: bool) -> None:
        self._model, self._in_a_process = model, in_a_process
        self._thread: threading.Thread | None = None
        #: Set once the save has reached its thread, or never will.
        self._settled = threading.Event()
        with _lock:
            _turns[:] = [turn for turn in _turns if not turn._is_over()]
            self._earlier = list(filter(self._follows, _turns))
            _turns.append(self)

    def take_up(self, thread: threading.Thread | None = None) -> None:
        """Say that this thread, or the given one, runs the save and will end with it."""
        self._thread = thread or threading.current_thread()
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

    def _follows(self, earlier: Turn) -> bool:
        # A future's callback runs on the thread of the save that has just ended.
        if earlier._thread is threading.current_thread():
            return False
        share_the_pipe = self._in_a_process and earlier._in_a_process
        return share_the_pipe or None not in (self._model, earlier._model)

    def _is_over(self) -> bool:
        return self._settled.is_set() and not (self._thread and self._thread.is_alive())

    def _ends_within(self, deadline: Deadline) -> bool:
        if self._settled.wait(_limit(deadline)) and self._thread:
            self._thread.join(_limit(deadline))
        return self._is_over()


def _limit(deadline: Deadline) -> float:
    return min(deadline.left(), threading.TIMEOUT_MAX)
