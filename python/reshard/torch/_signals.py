"""Finishing a step that must not be left half done."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType

from reshard import _native

#: The signals whose handlers commonly raise: Ctrl-C, a request to stop, and a timer.
DEFERRED = (signal.SIGINT, signal.SIGTERM, signal.SIGALRM)


def finish(step: Callable[[], None]) -> None:
    """Run `step` to its end, despite Ctrl-C or the cancellation of `reshard.to_thread`."""
    with _signals_deferred():
        # A canceller that nobody cancels takes the place of the caller's.
        _native.Canceller().run(step)


@contextmanager
def _signals_deferred() -> Iterator[None]:
    """Run Python's handlers only after the block. A signal that comes a second time is handled at once."""
    # Handlers run on the main thread alone.
    numbers = DEFERRED if threading.current_thread() is threading.main_thread() else ()
    handlers = {int(number): it for number in numbers if callable(it := signal.getsignal(number))}
    pending: dict[int, FrameType | None] = {}

    def defer(number: int, frame: FrameType | None) -> None:
        if number in pending:
            handle(number)
        else:
            pending[number] = frame

    def handle(number: int) -> None:
        if number in pending:
            handlers[number](number, pending.pop(number))

    with ExitStack() as afterwards:
        for number in handlers:
            afterwards.callback(handle, number)
        for number, handler in handlers.items():
            afterwards.callback(signal.signal, number, handler)
            signal.signal(number, defer)
        yield
