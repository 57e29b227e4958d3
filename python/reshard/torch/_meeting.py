"""Waiting for the ranks of a process group, with a timeout.

A collective that has begun can't be taken back, so a rank with a timeout begins one only when all have
arrived. Arrivals are counted in the group's key-value store, and a meeting that is called off leaves the
group as if nobody had come.

The store may be older than the group: torchrun keeps it when it restarts a job, with the arrivals of ranks
that have died. So each rank starts a new count when it first comes, and those that are waiting move to it. A
count can then be completed only by ranks that are alive.
"""

from __future__ import annotations

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol

import torch.distributed as dist
from torch._C._distributed_c10d import Store
from torch.distributed.distributed_c10d import _get_process_group_store

import reshard
from reshard import _native

from ._signals import interruptible

#: How many ranks have ever come to a first meeting in this store. It names the count that is in use.
NEWCOMERS_KEY = "reshard/newcomers"
#: A key that starts with this holds a `_Count` as one number, so that every change to it is atomic.
COUNT_KEY = "reshard/meeting"
#: Ranks in step still arrive a little apart, so even the shortest timeout waits this long.
MIN_WAIT_S = 2.0
#: The pause between two looks at the count is this share of the time waited, within these bounds.
POLL_SHARE, MIN_POLL_S, MAX_POLL_S = 0.05, 0.0005, 0.1


class _Ending(Protocol):
    def is_completed(self) -> bool: ...


class _Count(NamedTuple):
    #: It rises by one when all have arrived, and by two when the meeting is called off. A rank that looks
    #: late can tell which, since no later meeting begins until it has joined the collective.
    meeting: int
    #: Ranks without a timeout, which have gone straight on to the collective.
    inside: int
    arrived: int


class _Arrival(NamedTuple):
    """Where a rank was counted, and the count that included it."""

    key: str
    seen: _Count


class Meetings:
    """One rank's part in the meetings of a group. All the group's users must share it."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._store = _get_process_group_store(group)
        self._size = dist.get_world_size(group)
        self._is_newcomer = True
        #: Whether a collective has shown that every rank has come, so that none will start another count.
        self._all_have_come = False
        self._lasting_key: str | None = None
        #: The count in which this rank was last seen.
        self._last_key = ""
        self._last_decision_key: str | None = None

    @contextlib.contextmanager
    def meet(self, timeout: float | None) -> Iterator[BaseException | None]:
        """Enter when this rank should begin the collective. After a `Timeout` the group is still in step.

        A signal's handler or a cancellation ends the wait likewise. If the meeting can't be called off, the
        block is given the error. It must join the collective without waiting, and then call `leave`.
        """
        interruption = None
        with contextlib.ExitStack() as during_the_collective:
            # If the store's host is gone, the collective finds out whether the ranks are too.
            with contextlib.suppress(dist.DistError):
                if self._is_newcomer:
                    self._store.add(NEWCOMERS_KEY, 1)
                    self._is_newcomer = False
                arrival = self._arrive(self._store, self._key(self._store), inside=timeout is None)
                if timeout is not None:
                    interruption = self._wait(arrival, max(timeout, MIN_WAIT_S))
                elif not self._all_have_come and arrival.seen.arrived < self._size:
                    ended = threading.Event()
                    during_the_collective.callback(self._follow_newcomers(arrival.key, ended.wait).join)
                    during_the_collective.callback(ended.set)
            yield interruption
        self._all_have_come |= interruption is None

    def leave(self, collective: dist.Work) -> None:
        """Go on being counted until the collective has ended. No meeting may begin before `come_back`."""

        def ends_within(seconds: float) -> bool:
            time.sleep(seconds)
            return collective.is_completed()

        if not self._all_have_come:
            with contextlib.suppress(dist.DistError):
                self._follow_newcomers(self._last_key, ends_within)

    def come_back(self, collective: dist.Work, timeout: float | None) -> None:
        """Wait until all ranks have come to the collective that this rank has left."""
        if interruption := wait_for(collective, timeout, "has still not made an earlier call"):
            raise interruption
        self._all_have_come = True

    def decide(self, vote: int, proposal: str, *, tidies: bool) -> str:
        """The first proposal that any rank has made for this vote. Without the store, it is this one.

        With `tidies`, which needs all ranks to have come to this vote, the last decision is forgotten.
        """
        with contextlib.suppress(dist.DistError):
            key = f"{self._key(self._store).rpartition('/')[0]}/vote/{vote}"
            proposal = self._store.compare_set(key, "", proposal).decode()
            earlier, self._last_decision_key = self._last_decision_key, key
            if tidies and earlier is not None:
                self._store.delete_key(earlier)
        return proposal

    def _key(self, store: Store) -> str:
        if not self._all_have_come:
            return self._first_key(store)
        # The first meeting's count may be left incomplete, by ranks that went in before it was started.
        self._lasting_key = self._lasting_key or f"{COUNT_KEY}/{store.add(NEWCOMERS_KEY, 0)}/later"
        return self._lasting_key

    def _first_key(self, store: Store) -> str:
        return f"{COUNT_KEY}/{store.add(NEWCOMERS_KEY, 0)}/first"

    def _arrive(self, store: Store, key: str, *, inside: bool) -> _Arrival:
        count = self._decode(store.add(key, self._encode(_Count(0, int(inside), 1))))
        if count.arrived == self._size:
            store.set(key, str(self._encode(_Count(count.meeting + 1, 0, 0))))
        return _Arrival(key, count)

    def _wait(self, arrival: _Arrival, seconds: float) -> BaseException | None:
        (key, mine), interruption = arrival, None
        began, count, arrived = time.monotonic(), mine, mine.arrived
        while count.meeting == mine.meeting and count.arrived < self._size:
            waited, arrived = time.monotonic() - began, count.arrived
            if (current := self._key(self._store)) != key:
                key, mine = self._arrive(self._store, current, inside=False)
                count = mine
            elif waited < seconds and interruption is None:
                interruption = _sleep(_pause(waited))
                count = self._decode(int(self._store.get(key)))
            elif count.inside:
                # Calling the meeting off would strand those ranks.
                interruption = interruption or self._too_few(arrived)
                break
            else:
                called_off = self._encode(_Count(mine.meeting + 2, 0, 0))
                now = self._store.compare_set(key, str(self._encode(count)), str(called_off))
                count = self._decode(int(now))
        if count.meeting > mine.meeting + 1:
            raise interruption or self._too_few(arrived)
        self._last_key = key
        return interruption

    def _too_few(self, arrived: int) -> reshard.Timeout:
        return reshard.Timeout(
            f"only {arrived} of the group's {self._size} ranks made this call in time, so none went on; "
            "make it on every rank, or pass as group= only the ranks that do"
        )

    def _follow_newcomers(self, key: str, ends_within: Callable[[float], bool]) -> threading.Thread:
        """Tell each new count that this rank is inside the collective, for as long as it is."""
        # A collective's first use of a back end waits in the store, and blocks other calls on its connection.
        store, began = self._store.clone(), time.monotonic()

        def follow(key: str) -> None:
            with contextlib.suppress(dist.DistError):
                while not ends_within(_pause(time.monotonic() - began)):
                    if (current := self._first_key(store)) != key:
                        key = self._arrive(store, current, inside=True).key

        follower = threading.Thread(target=follow, args=(key,), name="reshard.meeting", daemon=True)
        follower.start()
        return follower

    def _encode(self, count: _Count) -> int:
        base = self._size + 1
        return (count.meeting * base + count.inside) * base + count.arrived

    def _decode(self, number: int) -> _Count:
        rest, arrived = divmod(number, self._size + 1)
        return _Count(*divmod(rest, self._size + 1), arrived)


def wait_for(work: _Ending, timeout: float | None, lapse: str) -> BaseException | None:
    """It returns what ended the wait early, if anything. A timeout says `lapse` of the missing rank."""
    began = time.monotonic()
    while not work.is_completed():
        waited = time.monotonic() - began
        if timeout is not None and waited >= max(timeout, MIN_WAIT_S):
            return reshard.Timeout(f"a rank of the group {lapse}; call again")
        if interruption := _sleep(_pause(waited)):
            return interruption
    return None


def _sleep(seconds: float) -> BaseException | None:
    """It returns what interrupted it, since a rank that just left would stay in the count."""
    try:
        with interruptible():
            _native.check_cancelled()
            time.sleep(seconds)
    except BaseException as interruption:
        return interruption
    return None


def _pause(waited: float) -> float:
    return min(max(waited * POLL_SHARE, MIN_POLL_S), MAX_POLL_S)
