"""Blocking calls from asyncio."""

import contextlib
import contextvars
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, ParamSpec, TypeVar

from . import _native

if TYPE_CHECKING:
    import asyncio

P = ParamSpec("P")
T = TypeVar("T")


async def to_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Like `asyncio.to_thread`, but cancelling the task ends any reshard wait inside `function`.

    The cancellation is raised only once `function` has ended, so nothing writes to an array afterwards. If
    `function` was too far along to be ended and returns, so does this, and the task's next wait is cancelled
    instead. So a read that raises has left its arrays as they were.

    Each call has a thread of its own: ranks that wait for each other would deadlock in a bounded pool.
    """
    # Imported late, since it would double the time that importing reshard takes.
    import asyncio

    loop = asyncio.get_running_loop()
    canceller, context, finished = _native.Canceller(), contextvars.copy_context(), asyncio.Event()
    task = asyncio.current_task()
    assert task is not None
    earlier_cancellations = task.cancelling()
    results: list[T] = []
    errors: list[BaseException] = []

    def work() -> None:
        try:
            results.append(canceller.run(lambda: context.run(function, *args, **kwargs)))
        except BaseException as error:
            errors.append(error)
        # The loop may have been closed with this task still pending.
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(finished.set)

    threading.Thread(target=work, name="reshard.to_thread", daemon=True).start()
    try:
        await finished.wait()
    except asyncio.CancelledError:
        canceller.cancel()
        while not finished.is_set():
            with contextlib.suppress(asyncio.CancelledError):
                await finished.wait()
        if errors:
            raise
        loop.call_soon(_cancel_again, task, earlier_cancellations)
    if errors:
        raise errors.pop()
    return results.pop()


def _cancel_again(task: "asyncio.Task[object]", earlier_cancellations: int) -> None:
    """Delivers a cancellation that came too late for one call, unless it has been withdrawn since.

    An `asyncio.timeout` withdraws its cancellation when its block ends.
    """
    if not task.done() and task.cancelling() > earlier_cancellations:
        task.uncancel()
        task.cancel()
