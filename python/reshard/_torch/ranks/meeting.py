"""Exchanging a message among the ranks of a process group, with a timeout.

A collective that has begun can't be taken back. So a thread makes them, on a group that nothing else uses,
and a caller may leave that thread waiting. A round has three collectives:

1. One that ends when every rank has come, though some may have left since.
2. One that says whose callers are there now. Unless all are, those who are begin another round.
3. The messages. Only this one binds a caller. If all have brought values too, their all-reduce follows.

journal/private-votes.md argues the design.
"""

from __future__ import annotations

import contextlib
import pickle
import threading
import time
import weakref
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, Protocol

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_process_group_store

import reshard
from reshard import _native

from .gloo import Closed, PrivateGroup
from .signals import interruptible

#: Ranks in step still arrive a little apart, so even the shortest timeout waits this long.
MIN_WAIT_S = 2.0
#: How long the thread may take to close its group. One that outlasts this can abort the exit.
END_WAIT_S = 20.0
#: A rank was in one call with another if it had been waiting this long when that one left.
TOGETHER_S = 1.0
#: The pause between two looks is this share of the time waited, within these bounds.
POLL_SHARE, MIN_POLL_S, MAX_POLL_S = 0.05, 0.0005, 0.1
LOST_TOUCH = (
    "the ranks of the process group lost touch, and may now hold different versions; "
    "stop serving, and start again with a new process group"
)
NOT_CONNECTED = (
    "reshard couldn't connect the ranks of the process group over gloo; if all are running, set "
    "GLOO_SOCKET_IFNAME to the interface on which they reach each other, and start again"
)


class _Ending(Protocol):
    def is_completed(self) -> bool: ...


@dataclass(eq=False)
class Offer:
    """One rank's message for one exchange, and what has come of it."""

    message: bytes
    #: Whether it stays for another round if some rank's caller has left.
    waits_for_return: bool
    #: Unless it is 0, the series of calls that it is in. A rank that has left a series never returns to it.
    series: int = 0
    #: Elements on the host, which become the maxima of all ranks'.
    values: torch.Tensor | None = None
    made_at: float = field(default_factory=time.monotonic)
    #: When the message was sent. From then on the others may get it, whatever its caller does.
    sent_at: float | None = None
    #: Every rank's message, or a rank that has left.
    outcome: list[bytes] | int | None = None

    @property
    def is_in_doubt(self) -> bool:
        return self.sent_at is not None and self.outcome is None

    def messages(self) -> list[Any] | None:
        return [pickle.loads(it) for it in self.outcome] if isinstance(self.outcome, list) else None


class _Answer(NamedTuple):
    """One rank's line in the roll."""

    #: Of its message. It is 0 if its caller has left.
    length: float
    #: The seconds since its caller came, or left.
    age: float
    series: float
    left_series: float
    values_bytes: float


class Meetings:
    """One rank's part in the exchanges of a group. All the group's users must share it."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._size, has_gloo = dist.get_world_size(group), "gloo" in dist.get_backend_config(group)
        store = _get_process_group_store(group)
        self._connect = partial(PrivateGroup, store, dist.get_rank(group), self._size, has_gloo)
        #: It guards the rest, and every field of an offer.
        self._changed = threading.Condition()
        self._offer: Offer | None = None
        self._left_at = 0.0
        #: Whether a caller has come since the last roll. The others learn in the next that it has left.
        self._was_called = False
        self._left_series = 0
        self._is_closed = False
        #: Why no exchange can ever work again.
        self.failure: str | None = None
        self._thread = threading.Thread(target=self._serve, name="reshard.votes", daemon=True)
        # This runs at exit too, where a thread that came back from torch would abort the process.
        weakref.finalize(group, self._close)

    def exchange(self, offer: Offer, timeout: float, *, is_interruptible: bool) -> None:
        """Return once the offer has an outcome. If it raises, the offer is withdrawn or in doubt."""
        with self._changed:
            if self._thread.ident is None:
                self._thread.start()
            try:
                self._wait(offer, timeout, is_interruptible)
            finally:
                if self._offer is offer:
                    self._offer, self._left_at = None, time.monotonic()

    def leave(self, series: int) -> None:
        """Tell the other ranks, whenever they come, not to wait for this one in that series."""
        with self._changed:
            self._left_series, self._was_called = series, True
            self._changed.notify_all()

    def _wait(self, offer: Offer, timeout: float, is_interruptible: bool) -> None:
        end = time.monotonic() + max(timeout, MIN_WAIT_S)
        while offer.outcome is None:
            if self.failure is not None:
                raise reshard.Unavailable(self.failure)
            if offer.sent_at is not None:
                end = max(end, offer.sent_at + MIN_WAIT_S)
            elif self._offer is None:
                self._offer, self._was_called = offer, True
                self._changed.notify_all()
            if offer.series or (offer.sent_at is None and is_interruptible):
                with interruptible():
                    _native.check_cancelled()
            if (left := end - time.monotonic()) <= 0:
                raise self._too_late(offer)
            self._changed.wait(min(left, MAX_POLL_S))

    def _too_late(self, offer: Offer) -> reshard.Timeout:
        if offer.is_in_doubt:
            return reshard.Timeout(
                "a rank of the group stopped in the middle of a vote, so this rank can't tell whether the "
                "others went on; call again on every rank"
            )
        return reshard.Timeout(
            f"not all of the group's {self._size} ranks made this call in time, so none went on; "
            "make it on every rank, or pass as group= only the ranks that do"
        )

    def _serve(self) -> None:
        began, problem = time.monotonic(), NOT_CONNECTED

        def pause() -> None:
            self._check_open()
            time.sleep(_pause(time.monotonic() - began))

        try:
            # Closing tells the neighbours, so that a death reaches every rank at once.
            with contextlib.closing(self._connect(pause)) as group:
                problem = LOST_TOUCH
                while True:
                    self._round(group)
        except Exception as error:
            with self._changed:
                self.failure = f"{problem}: {error}"
                self._changed.notify_all()

    def _round(self, group: PrivateGroup) -> None:
        def gather(mine: torch.Tensor) -> list[torch.Tensor]:
            return group.all_gather(mine, self._check_open)

        with self._changed:
            self._changed.wait_for(lambda: self._offer is not None or self._was_called or self._is_closed)
        self._check_open()
        gather(torch.zeros(1, dtype=torch.uint8, device="cpu"))

        offer, mine = self._answer()
        answers = gather(torch.tensor(mine, dtype=torch.float64, device="cpu"))
        roll = [_Answer(*it) for it in torch.stack(answers).tolist()]
        left_by = {it.left_series: rank for rank, it in enumerate(roll) if it.left_series}
        if any(it.series in left_by for it in roll):
            if mine.series in left_by:
                self._end(offer, left_by[mine.series], is_final=True)
            return
        if absent := [(it.age, rank) for rank, it in enumerate(roll) if not it.length]:
            absence, rank = min(absent)
            # Ranks that waited together give up together. Others came after it had left, and await its retry.
            were_together = any(it.length and it.age > absence + TOGETHER_S for it in roll)
            self._end(offer, rank, is_final=were_together)
            return

        assert offer is not None
        with self._changed:
            is_sent = self._offer is offer
            offer.sent_at = time.monotonic() if is_sent else None
        lengths = [int(it.length) for it in roll]
        # A pickle never starts with a zero, so that stands for a caller which has left since the roll.
        padded = bytearray(offer.message if is_sent else b"").ljust(max(lengths), b"\0")
        gathered = gather(torch.frombuffer(padded, dtype=torch.uint8))
        messages = [it[:length].numpy().tobytes() for it, length in zip(gathered, lengths, strict=True)]
        leavers = (rank for rank, it in enumerate(messages) if not it[0])
        # Ranks that differ here are in different calls, which their messages will show.
        if offer.values is not None and len({(it.series, it.values_bytes) for it in roll}) == 1:
            group.maximum(offer.values, self._check_open)
        self._end(offer, next(leavers, messages), is_final=True)

    def _answer(self) -> tuple[Offer | None, _Answer]:
        with self._changed:
            offer, self._was_called, now = self._offer, False, time.monotonic()
            if offer is None:
                return None, _Answer(0, now - self._left_at, 0, self._left_series, 0)
            size = 0 if offer.values is None else offer.values.nbytes
            return offer, _Answer(
                len(offer.message), now - offer.made_at, offer.series, self._left_series, size
            )

    def _end(self, offer: Offer | None, outcome: list[bytes] | int, *, is_final: bool) -> None:
        with self._changed:
            if offer is not None and (is_final or not offer.waits_for_return):
                offer.outcome = outcome
                if self._offer is offer:
                    self._offer, self._left_at = None, time.monotonic()
                self._changed.notify_all()

    def _check_open(self) -> None:
        if self._is_closed:
            raise Closed("it has been destroyed")

    def _close(self) -> None:
        self._is_closed = True
        # A forked child has the lock without the thread, and the collector may call this on the thread.
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            with self._changed:
                self._changed.notify_all()
            self._thread.join(END_WAIT_S)


def wait_for(work: _Ending, timeout: float | None, lapse: str) -> None:
    """A timeout says `lapse` of the missing rank."""
    began = time.monotonic()
    while not work.is_completed():
        waited = time.monotonic() - began
        if timeout is not None and waited >= max(timeout, MIN_WAIT_S):
            raise reshard.Timeout(f"a rank of the group {lapse}; call again")
        with interruptible():
            _native.check_cancelled()
            time.sleep(_pause(waited))


def _pause(waited: float) -> float:
    return min(max(waited * POLL_SHARE, MIN_POLL_S), MAX_POLL_S)
