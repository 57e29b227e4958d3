"""Blocking calls from asyncio, and from several threads."""

import contextlib
import contextvars
import functools
import math
import sys
import threading
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, ParamSpec, TypeVar

from . import _native
from ._arguments import Deadline
from ._errors import Timeout

if TYPE_CHECKING:
    import asyncio

P = ParamSpec("P")
T = TypeVar("T")

#: How often, in seconds, a call that waits for its turn looks whether it was cancelled.
CANCELLED_EVERY = 0.05


class Turns:
    """Lets one thread at a time make a call on a handle."""

    def __init__(self) -> None:
        # A signal's handler, or the target's own code, may call the handle from inside a call.
        self._lock = threading.RLock()

    @contextlib.contextmanager
    def take(self, timeout: float | None) -> Iterator[float | None]:
        """Wait for the other threads' calls, and give what is left of `timeout`."""
        deadline, has_waited = Deadline(timeout, math.inf), False
        while not self._lock.acquire(timeout=min(deadline.left(), CANCELLED_EVERY) if has_waited else 0):
            _native.check_cancelled()
            if deadline.left() == 0:
                raise Timeout(f"timed out after {timeout} s waiting for another thread's call to end")
            has_waited = True
        try:
            yield deadline.left() if has_waited and timeout is not None else timeout
        finally:
            self._lock.release()


async def to_thread(function: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> T:
    """Like `asyncio.to_thread`, but cancelling the task ends any reshard wait inside `function`.

    The cancellation is raised only once `function` has ended, so nothing writes to an array afterwards. If
    `function` was too far along to be ended and returns, so does this, and the task's next wait is cancelled
    instead. So a read that raises has left its arrays as they were.

    Each call has a thread of its own: ranks that wait for each other would deadlock in a bounded pool. That
    thread has the caller's current accelerator and stream.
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

    use_callers_stream = _current_stream_setter()

    def work() -> None:
        try:
            use_callers_stream()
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


def _current_stream_setter() -> Callable[[], None]:
    """torch keeps the current device and stream for each thread, and starts a new one on device 0."""
    # Asking for the stream would start an accelerator that the program has never used.
    if not has_started_accelerator():
        return lambda: None
    accelerator = sys.modules["torch"].accelerator
    return functools.partial(accelerator.set_stream, accelerator.current_stream())


def has_started_accelerator() -> bool:
    torch = sys.modules.get("torch")
    kind = torch and torch.accelerator.current_accelerator()
    return bool(torch and kind and getattr(torch.get_device_module(kind), "is_initialized", bool)())


def _cancel_again(task: "asyncio.Task[object]", earlier_cancellations: int) -> None:
    """Delivers a cancellation that came too late for one call, unless it has been withdrawn since.

    An `asyncio.timeout` withdraws its cancellation when its block ends.
    """
    if not task.done() and task.cancelling() > earlier_cancellations:
        task.uncancel()
        task.cancel()
