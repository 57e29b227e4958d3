"""Calls that end alike in all processes of a JAX job.

A collective on the devices can't be left, so the processes write in JAX's key-value store. Each leaves a note
for each vote. A call has one verdict, which the first to write it decides: that it passed, by a process that
has seen all its last notes, or that it failed, by one that leaves. See journal/votes-in-jax.md.
"""

from __future__ import annotations

import functools
import itertools
import json
import math
import queue
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, Generic, TypeVar

import jax
from jax._src.distributed import global_state

from . import _native
from ._arguments import seconds
from ._errors import Error, InvalidArgument, Timeout, Unavailable

T = TypeVar("T")

#: Processes in step still arrive a little apart, so even the shortest timeout waits this long.
MIN_WAIT_S = 2.0
#: The pause between two looks is this share of the time waited, within these bounds.
POLL_SHARE, MIN_POLL_S, MAX_POLL_S = 0.1, 0.001, 0.1
#: How much of an error the other processes are shown.
MAX_REASON_CHARS = 256
VERDICT, PASSED = "verdict", "passed"

_series = itertools.count()


class Calls:
    """Those of one publisher or subscriber. The k-th call of each process is the same one."""

    def __init__(self) -> None:
        if jax.process_count() > 1 and global_state.client is None:
            raise InvalidArgument("a job of several processes must call jax.distributed.initialize() first")
        self._prefix, self._numbers = f"reshard/{next(_series)}", itertools.count()
        #: The calls before this one have no keys any more.
        self._first_kept = 0

    @contextmanager
    def call(self, timeout: float | None) -> Iterator[Call]:
        """The block's last vote must be `final`. Any other way out of it fails the call in all processes."""
        number = next(self._numbers)
        call = Call(f"{self._prefix}/{number}/", timeout)
        try:
            call.check()
            yield call
        except BaseException as error:
            call.leave(error)
            raise
        finally:
            if call.has_met and jax.process_index() == 0:
                for old in range(self._first_kept, number):
                    _submit(functools.partial(_delete, f"{self._prefix}/{old}/"))
                self._first_kept = number


class Call:
    """`timeout` is for each vote, with its step."""

    def __init__(self, prefix: str, timeout: float | None) -> None:
        self._prefix, self._timeout, self._votes = prefix, timeout, itertools.count()
        self._is_settled = jax.process_count() == 1
        #: Whether all processes have come to this call, and so have left the earlier ones.
        self.has_met = False

    def check(self) -> None:
        """A late process does no work for a call that the others have left, or it might never catch up."""
        if not self._is_settled:
            end = time.monotonic() + seconds(self._timeout, math.inf)
            self._follow(_ask(functools.partial(_read, self._prefix), end).get(VERDICT))

    def agree(self, step: Callable[[], T], *, final: bool = False) -> list[T]:
        """Run `step`, and return every process's result. If it raises in any, this raises in all."""
        if self._is_settled:
            return [step()]
        began, failure = time.monotonic(), None
        try:
            note: dict[str, Any] = {"result": step()}
        except Exception as error:
            note, failure = _note_of(error), error
        # The others' steps may be slower than this one's.
        least = time.monotonic() + MIN_WAIT_S + (time.monotonic() - began if final and not failure else 0)
        try:
            return self._vote(note, max(least, began + seconds(self._timeout, math.inf)), final)
        except Error:
            if failure is None:
                raise
        raise failure

    def leave(self, error: BaseException) -> None:
        """If the store is silent, the verdict reaches it later."""
        if not self._is_settled:
            _submit(functools.partial(_propose, self._prefix, _note_of(error))).wait(MIN_WAIT_S)

    def _vote(self, note: dict[str, Any], end: float, final: bool) -> list[Any]:
        vote, began = next(self._votes), time.monotonic()
        keys = [f"{vote}.{process}" for process in range(jax.process_count())]
        # With this note the others may pass the call, so only the store can say how it has ended.
        # JAX ends a job whose coordinator stays silent.
        answer_by = math.inf if final and "result" in note else end
        _ask(functools.partial(_write, self._prefix + keys[jax.process_index()], note), answer_by)
        while True:
            found = _ask(functools.partial(_read, self._prefix), answer_by)
            self._follow(found.get(VERDICT))
            if all(key in found for key in keys):
                break
            if time.monotonic() >= end:
                late = [process for process, key in enumerate(keys) if key not in found]
                error = Timeout(
                    f"processes {late} didn't make this call in time; call again in every process"
                )
                # The call may have passed just now. The next look then finds all notes.
                self._settle(_note_of(error), answer_by)
            _native.check_cancelled()
            time.sleep(min(max((time.monotonic() - began) * POLL_SHARE, MIN_POLL_S), MAX_POLL_S))
        self.has_met = True
        notes = [found[key] for key in keys]
        self._follow(next((it for it in notes if "result" not in it), None))
        if final:
            self._settle(PASSED, answer_by)
        return [it["result"] for it in notes]

    def _settle(self, verdict: object, end: float) -> None:
        self._follow(_ask(functools.partial(_propose, self._prefix, verdict), end))

    def _follow(self, verdict: Any) -> None:
        self._is_settled |= verdict is not None
        if verdict not in (None, PASSED):
            raise (Timeout if verdict["is_timeout"] else Unavailable)(verdict["reason"])


def _note_of(error: BaseException) -> dict[str, Any]:
    reason = (str(error) or repr(error))[:MAX_REASON_CHARS]
    return {
        "reason": f"process {jax.process_index()} failed: {reason}",
        "is_timeout": isinstance(error, Timeout),
    }


def _read(prefix: str, client: Any) -> dict[str, Any]:
    return {key.removeprefix(prefix): json.loads(it) for key, it in client.key_value_dir_get(prefix)}


def _write(key: str, value: object, client: Any) -> None:
    client.key_value_set(key, json.dumps(value))


def _delete(prefix: str, client: Any) -> None:
    client.key_value_delete(prefix)


def _propose(prefix: str, verdict: object, client: Any) -> Any:
    """The verdict that counts. The store refuses to overwrite a key."""
    try:
        _write(prefix + VERDICT, verdict, client)
    except jax.errors.JaxRuntimeError:
        return json.loads(client.key_value_try_get(prefix + VERDICT))
    return verdict


def _ask(request: Callable[[Any], T], end: float) -> T:
    question, end = _submit(request), max(end, time.monotonic() + MIN_WAIT_S)
    while True:
        # The time is taken first, so that a pause of this process doesn't pass for the store's silence.
        is_late = time.monotonic() >= end
        if question.wait(MAX_POLL_S):
            return question.result()
        if is_late:
            raise Timeout(
                "JAX's coordinator, in process 0, didn't answer in time; call again in every process"
            )
        _native.check_cancelled()


class _Question(Generic[T]):
    """A `Future` or an `Event` takes its lock in Python code, where Ctrl-C can leave it taken for good."""

    _outcome: T | Unavailable

    def __init__(self, request: Callable[[Any], T]) -> None:
        self._request, self._unanswered = request, threading.Lock()
        self._unanswered.acquire()

    def answer(self) -> None:
        try:
            self._outcome = self._request(global_state.client)
        except Exception as error:
            self._outcome = Unavailable(f"JAX's coordinator can't be reached: {error}")
        self._unanswered.release()

    def wait(self, timeout: float) -> bool:
        """Tell whether the answer has come. It says so only once."""
        return self._unanswered.acquire(timeout=timeout)

    def result(self) -> T:
        if isinstance(self._outcome, Unavailable):
            raise self._outcome
        return self._outcome


def _submit(request: Callable[[Any], T]) -> _Question[T]:
    """The store's calls have no timeout, and ignore Ctrl-C. So a thread makes them, in order."""
    _questions().put(question := _Question(request))
    return question


@functools.cache
def _questions() -> queue.SimpleQueue[_Question[Any]]:
    questions: queue.SimpleQueue[_Question[Any]] = queue.SimpleQueue()

    def serve() -> None:
        while True:
            questions.get().answer()

    threading.Thread(target=serve, name="reshard.votes", daemon=True).start()
    return questions
