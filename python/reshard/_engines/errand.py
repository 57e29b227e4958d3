"""Work that waits for the cluster, done so that the worker's own thread is free to serve meanwhile."""

from __future__ import annotations

import threading
from collections.abc import Callable, Generator
from concurrent.futures import Future, wait
from typing import Any, TypeAlias, TypeVar

T = TypeVar("T")

#: How long a worker waits for an errand's call before it serves on. One that needs no network ends sooner.
PATIENCE_S = 0.002

#: Code that runs on the worker's thread, and yields each call that may wait. Write `yield from aside(call)`.
Steps: TypeAlias = Generator[tuple[Callable[[], Any], Callable[[Future[Any]], None] | None], Any, T]


def aside(call: Callable[[], T], then: Callable[[Future[T]], None] | None = None) -> Steps[T]:
    """Make a call on another thread. It must not touch the model. `then` runs once it has ended."""
    result: T = yield call, then
    return result


class Errand:
    """Runs steps a little at a time."""

    def __init__(self, steps: Steps[None]) -> None:
        self._steps = steps
        self._awaited: Future[Any] = Future()
        self._awaited.set_result(None)
        self._outcome: Future[None] = Future()

    def advance(self, patience: float | None) -> bool:
        """Go on until a call takes longer than `patience` seconds. Return whether the errand has ended."""
        while not self._outcome.done() and wait([self._awaited], patience).done:
            try:
                error = self._awaited.exception()
                call = self._steps.throw(error) if error else self._steps.send(self._awaited.result())
                self._awaited = _started(*call)
            except StopIteration:
                self._outcome.set_result(None)
            except Exception as error:
                self._outcome.set_exception(error)
        return self._outcome.done()

    def finish(self) -> None:
        """Do whatever is left, and raise the errand's failure."""
        self.advance(None)
        self._outcome.result()


def _started(call: Callable[[], T], then: Callable[[Future[T]], None] | None) -> Future[T]:
    future: Future[T] = Future()
    if then is not None:
        future.add_done_callback(then)

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    # An executor's thread would keep the process from ending while the cluster is away.
    threading.Thread(target=run, name="reshard-errand", daemon=True).start()
    return future
