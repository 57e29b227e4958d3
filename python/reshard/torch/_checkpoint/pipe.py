"""Turns at torch's saving process, for the saves of every kind of writer.

torch has one such process and one pipe to it, from which each save's thread takes whichever answer comes
next. Another writer's save runs none of our code, so importing this wraps the method of torch's that sends
saves there. A save that overlaps with no other goes as before.
"""

from __future__ import annotations

import functools
import math
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from torch.distributed.checkpoint._async_process_executor import _ProcessBasedAsyncCheckpointExecutor

from reshard._arguments import Deadline

from .calls import has_saving_process, threads_saving_in_a_process
from .turns import Turn

_announced = threading.local()


def announce(turn: Turn) -> None:
    """Say that the save which this thread is about to send has a turn, and waits for it by itself."""
    _announced.turn = turn


def _taking_turns(execute_save: Callable[..., Future[Any]]) -> Callable[..., Future[Any]]:
    @functools.wraps(execute_save)
    def in_turn(executor: Any, *arguments: Any, **keywords: Any) -> Future[Any]:
        ours: Turn | None = vars(_announced).pop("turn", None)
        turn = ours or Turn(None, in_a_process=True)
        try:
            if ours is None:
                _hold_back(executor, turn)
            future = execute_save(executor, *arguments, **keywords)
        except BaseException:
            turn.drop()
            raise
        future.add_done_callback(lambda _: turn.drop())
        return future

    return in_turn


def _hold_back(executor: Any, turn: Turn) -> None:
    wait = functools.partial(turn.wait, Deadline(None, math.inf), for_all_models=True)
    if has_saving_process():
        # The executor is this save's alone, and has one thread.
        executor._executor.submit(wait)
    else:
        # An earlier save may be starting it, and only a rank that finds none makes a collective call.
        wait()


_ProcessBasedAsyncCheckpointExecutor.execute_save = _taking_turns(  # type: ignore[method-assign]
    _ProcessBasedAsyncCheckpointExecutor.execute_save
)
for _thread in threads_saving_in_a_process():
    Turn(None, in_a_process=True).take_up(_thread)
