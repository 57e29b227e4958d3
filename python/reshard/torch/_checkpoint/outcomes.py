"""The outcomes of asynchronous saves, which their store's `close` waits for and tells of.

No hook of a writer's is given a save's future, so importing this wraps the methods of torch's that make it.
"""

from __future__ import annotations

import functools
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from torch.distributed.checkpoint._async_process_executor import _ProcessBasedAsyncCheckpointExecutor
from torch.distributed.checkpoint._async_thread_executor import _ThreadBasedAsyncCheckpointExecutor

from reshard import Error, Store, Timeout
from reshard._arguments import Deadline

_announced = threading.local()


def announce(store: Store | None) -> None:
    """Say whose save this thread is about to start."""
    _announced.store = store


class _Outcome:
    """It keeps no future and no exception, since a traceback holds the save's copy of the state."""

    def __init__(self, future: Future[Any]) -> None:
        self._process, self._ended = os.getpid(), threading.Event()
        self._failure: Error | None = None
        self.is_seen = False
        future.add_done_callback(self._end)

    def ends_within(self, deadline: Deadline) -> bool:
        return self._process != os.getpid() or self._ended.wait(min(deadline.left(), threading.TIMEOUT_MAX))

    def is_accounted_for(self) -> bool:
        return self._process != os.getpid() or (self._ended.is_set() and (self.is_seen or not self._failure))

    def finish(self) -> None:
        if self._failure is not None and not self.is_accounted_for():
            self.is_seen = True
            raise self._failure

    def _end(self, future: Future[Any]) -> None:
        try:
            if not future.cancelled() and (error := Future.exception(future)) is not None:
                self._failure = _as_ours(error)
        finally:
            self._ended.set()


class _WatchedFuture(Future[Any]):
    """A save's future, which notes that a caller has asked for its outcome and got it."""

    outcome: _Outcome

    def result(self, timeout: float | None = None) -> Any:
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        error = super().exception(timeout)
        self.outcome.is_seen = True
        return error


def _as_ours(error: BaseException) -> Error:
    """It has the class of the first rank's error, except `Timeout`, which would mean "close again"."""
    cause = next((it for it, _ in getattr(error, "failures", {}).values()), error)
    message = f"an asynchronous save has failed, and nobody has read its future: {cause!r}"
    if isinstance(cause, Error) and not isinstance(cause, Timeout):
        return type(cause)(message, cause.code)
    return Error(message)


def _watching(execute_save: Callable[..., Future[Any]]) -> Callable[..., Future[Any]]:
    @functools.wraps(execute_save)
    def watched(executor: Any, *arguments: Any, **keywords: Any) -> Any:
        store: Store | None = vars(_announced).pop("store", None)
        future: Any = execute_save(executor, *arguments, **keywords)
        if store is not None:
            # It stays torch's own object, whose callbacks and cancelling the order of saves relies on.
            future.outcome, future.__class__ = _Outcome(future), _WatchedFuture
            store._unfinished.note_task(future.outcome)
        return future

    return watched


for _executor in (_ThreadBasedAsyncCheckpointExecutor, _ProcessBasedAsyncCheckpointExecutor):
    _executor.execute_save = _watching(_executor.execute_save)  # type: ignore[method-assign]
