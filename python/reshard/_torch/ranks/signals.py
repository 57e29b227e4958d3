"""Finishing a step that must not be left half done."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType
from typing import Any

from reshard import _native

#: The signals whose handlers commonly raise: Ctrl-C, a request to stop, and a timer.
DEFERRED = (signal.SIGINT, signal.SIGTERM, signal.SIGALRM)


class _Deferral:
    """Stands in for the program's handlers."""

    def __init__(self) -> None:
        self.handlers: dict[int, Callable[..., Any]] = {
            int(number): it for number in DEFERRED if callable(it := signal.getsignal(number))
        }
        self.defers = True
        self._pending: dict[int, FrameType | None] = {}

    def __call__(self, number: int, frame: FrameType | None) -> None:
        is_second, self._pending[number] = number in self._pending, frame
        if is_second or not self.defers:
            self._handle(number)

    def handle_pending(self) -> None:
        with ExitStack() as each:
            for number in list(self._pending):
                each.callback(self._handle, number)

    def _handle(self, number: int) -> None:
        if number in self._pending:
            self.handlers[number](number, self._pending.pop(number))


class _OfThisThread(threading.local):
    deferral: _Deferral | None = None


_here = _OfThisThread()


def finish(step: Callable[[], None]) -> None:
    """Run `step` to its end, despite Ctrl-C or the cancellation of `reshard.to_thread`."""
    with deferred():
        # A canceller that nobody cancels takes the place of the caller's.
        _native.Canceller().run(step)


@contextmanager
def deferred() -> Iterator[None]:
    """Run Python's handlers only after the block. A signal that comes a second time is handled at once."""
    with ExitStack() as afterwards:
        # Handlers run on the main thread alone.
        if _here.deferral is not None or threading.current_thread() is not threading.main_thread():
            afterwards.enter_context(_deferring(True))
        else:
            deferral = _Deferral()
            afterwards.callback(deferral.handle_pending)
            # Code in the block may have kept it, to put it back later as the program's handler.
            afterwards.callback(setattr, deferral, "defers", False)
            for number, handler in deferral.handlers.items():
                afterwards.callback(_restore, number, deferral, handler)
                signal.signal(number, deferral)
            afterwards.callback(setattr, _here, "deferral", None)
            _here.deferral = deferral
        yield


@contextmanager
def interruptible() -> Iterator[None]:
    """A part of a `deferred` block in which handlers do run, beginning with those that are due."""
    with _deferring(False):
        yield


@contextmanager
def _deferring(defers: bool) -> Iterator[None]:
    if (deferral := _here.deferral) is None:
        yield
        return
    before = deferral.defers
    try:
        deferral.defers = defers
        if not defers:
            deferral.handle_pending()
        yield
    finally:
        deferral.defers = before
        if not before:
            deferral.handle_pending()


def _restore(number: int, deferral: _Deferral, handler: Callable[..., Any]) -> None:
    # A handler that has run may have put another in its place.
    if signal.getsignal(number) is deferral:
        signal.signal(number, handler)
