"""Publishing versions."""

import json
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from . import _native
from ._arguments import TRANSFER_TIMEOUT, Deadline, flag, integer, natural, seconds, text
from ._closing import ClosingAfterCommits
from ._errors import Error, InvalidArgument
from ._shard import Shard, examine

if TYPE_CHECKING:
    from ._store import Store

# How much of a reason the other ranks are shown.
_MAX_REASON_CHARS = 300


class Commit:
    """A publish on its way to becoming a version."""

    def __init__(self, native: _native.Commit) -> None:
        self._native = native

    def wait(self, timeout: float | None = None, *, saved: bool = True) -> int:
        """Return the version's number once it is saved. After a `Timeout` it may still be: wait again.

        With `saved=False` it returns as soon as the version is committed, and readers can have it. A version
        that is lost after that raises `Lost` from a wait for its saving, and leaves the writer open.

        A publish that was skipped, to let this rank catch up, raises `Conflict` and leaves the writer open.
        """
        return self._native.wait(seconds(timeout, TRANSFER_TIMEOUT), flag("saved", saved))


class Writer(ClosingAfterCommits):
    """One rank of a writer group. The k-th publish of every rank forms one version."""

    def __init__(self, store: "Store", native: _native.Writer, arrays: _native.Arrays) -> None:
        self._store = store  # Dropping the store would close this writer.
        self._native = native
        self._arrays = arrays
        self._last: _native.Commit | None = None
        #: When an adapter's `publish` was called, for the timeline.
        self._called: float | None = None

    def publish(
        self,
        shards: Iterable[Shard] | None = None,
        *,
        step: int | None = None,
        version: int | None = None,
        meta: Any = None,
        pin: str | None = None,
        move_pin: bool = False,
        timeout: float | None = None,
    ) -> Commit:
        """Wait for this rank's previous commit, copy the arrays, and return. They may then change again.

        Any failure, Ctrl-C included, ends the group, since this rank would be a step behind the others from
        then on. All ranks then open a new writer. They may hear of the failure one step apart: with `step`,
        those that are behind skip publishes until they have caught up.

        Args:
            shards: Other arrays with the same boxes, for this publish only.
            step: The training step, kept with the version. All ranks must give the same. In a group of
                several ranks, each must give this or `version`. Within a launch it never falls, and repeats
                only after its publish has failed.
            version: A number higher than any before. The default is the next one.
            meta: Anything that JSON can hold, kept with the version.
            pin: A pin that the version gets when it is saved.
            move_pin: Take `pin` from the version that has it, which is otherwise a `Conflict`.
            timeout: Seconds to wait for the previous commit.
        """
        unnoted_step, commit = step, None
        called, self._called = self._called or time.monotonic(), None
        try:
            self._native.check_open()
            deadline = Deadline(timeout, TRANSFER_TIMEOUT)
            arrays = self._arrays if shards is None else self._like_opened(shards)
            options: dict[str, Any] = {
                "step": None if step is None else integer("step", step),
                "version": None if version is None else natural("version", version),
                "meta": encode_meta(meta),
                "pin": None if pin is None else text("pin", pin),
                "move_pin": flag("move_pin", move_pin),
            }
            # Waiting here lets the arrays be checked just before they are copied.
            waiting = time.monotonic()
            self._native.ready(deadline.left())
            options["spent"] = waiting - called, time.monotonic() - waiting
            unnoted_step, earlier = None, self._last
            self._last = commit = self._native.publish(arrays, options, deadline.left())
            self._store._unfinished.note_commit(commit, earlier)
            return Commit(commit)
        except BaseException as error:
            if commit is not None:
                self._native.note_lost_commit()
            self._fail_publish(error, unnoted_step)
            raise

    def rebind(self, shards: Iterable[Shard]) -> None:
        """Use other arrays with the same boxes from now on."""
        self._native.check_open()
        self._arrays = self._like_opened(shards)

    def abandon(self, reason: str) -> None:
        """End the group in place of this rank's next publish. The other ranks see `reason`."""
        self._native.abandon(_shorten(str(reason)), "")

    def close(self, timeout: float | None = None) -> None:
        """Wait until its versions are saved, and end the group. It raises a failure that nobody has seen.

        After a `Timeout` the writer is closed, and another call waits again.
        """
        deadline = Deadline(timeout, TRANSFER_TIMEOUT)
        self._native.close(deadline.left())
        if self._last is not None:
            self._last.finish(deadline.left())

    def _fail_publish(self, error: BaseException, step: int | None) -> None:
        if step is not None:
            # The step itself may be what was wrong.
            with suppress(Exception):
                self._native.note_failed_step(integer("step", step))
        reason, code = (str(error), error.code) if isinstance(error, Error) else (repr(error), "")
        self._native.abandon(_shorten(reason), code)

    def _like_opened(self, shards: Iterable[Shard]) -> _native.Arrays:
        arrays = examine(shards, writable=False)
        arrays.check_like(self._arrays)
        return arrays


def _shorten(reason: str) -> str:
    return reason[:_MAX_REASON_CHARS].encode(errors="replace").decode()


def encode_meta(meta: Any) -> str | None:
    if meta is None:
        return None
    try:
        # Sorted, since ranks must agree on the text.
        return json.dumps(meta, sort_keys=True, separators=(",", ":"), allow_nan=False, default=_number)
    except (TypeError, ValueError, RecursionError) as error:
        raise InvalidArgument(f"meta can't be written as JSON: {error}") from None


def _number(value: Any) -> Any:
    """A step or a loss is often a NumPy scalar or a tensor without dimensions."""
    if getattr(value, "shape", None) != ():
        raise TypeError(f"it has a {type(value).__name__}")
    return value.item()
