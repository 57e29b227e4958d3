"""Blocking calls from asyncio."""

import contextlib
import contextvars
import threading
from collections.abc import Callable
from typing import ParamSpec, TypeVar

from . import _native

P = ParamSpec("P")
T = TypeVar("T")


async def to_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Like `asyncio.to_thread`, but cancelling the task ends any reshard wait inside `function`.

    The cancellation is raised only once `function` has returned, so nothing writes to an array afterwards.
    Each call has a thread of its own: ranks that wait for each other would deadlock in a bounded pool.
    """
    # Imported late, since it would double the time that importing reshard takes.
    import asyncio

    loop = asyncio.get_running_loop()
    canceller, context, finished = _native.Canceller(), contextvars.copy_context(), asyncio.Event()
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
        raise
    if errors:
        raise errors.pop()
    return results.pop()
