"""Waiting for the ranks of a process group, with a timeout.

A collective that has begun can't be taken back, so a rank with a timeout begins one only when all have
arrived. Arrivals are counted in the group's key-value store, and a meeting that is called off leaves the
group as if nobody had come.
"""

from __future__ import annotations

import contextlib
import time
from typing import NamedTuple

import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_process_group_store

import reshard

#: It holds a `_Count` as one number, so that every change to it is atomic.
KEY = "reshard/meeting"
#: Ranks in step still arrive a little apart, so even the shortest timeout waits this long.
MIN_WAIT_S = 2.0
#: The pause between two looks at the count is this share of the time waited, within these bounds.
POLL_SHARE, MIN_POLL_S, MAX_POLL_S = 0.05, 0.0005, 0.1


class _Count(NamedTuple):
    #: It rises by one when all have arrived, and by two when the meeting is called off. A rank that looks
    #: late can tell which, since no later meeting begins until it has joined the collective.
    meeting: int
    #: Ranks without a timeout, which have gone straight on to the collective.
    inside: int
    arrived: int


class Meetings:
    """One rank's part in the meetings of a group."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._store = _get_process_group_store(group)
        self._size = dist.get_world_size(group)

    def meet(self, timeout: float | None) -> None:
        """Return when this rank should begin the collective. After a `Timeout` the group is still in step."""
        # If the store's host is gone, the collective finds out whether the ranks are too.
        with contextlib.suppress(dist.DistError):
            arrival = _Count(0, int(timeout is None), 1)
            count = self._decode(self._store.add(KEY, self._encode(arrival)))
            if count.arrived == self._size:
                self._store.set(KEY, str(self._encode(_Count(count.meeting + 1, 0, 0))))
            elif timeout is not None:
                self._wait(count, max(timeout, MIN_WAIT_S))

    def _wait(self, mine: _Count, seconds: float) -> None:
        began, count, arrived = time.monotonic(), mine, mine.arrived
        # Giving up would strand a rank that is inside the collective.
        while count.meeting == mine.meeting and count.arrived < self._size and not count.inside:
            waited, arrived = time.monotonic() - began, count.arrived
            if waited < seconds:
                time.sleep(min(max(waited * POLL_SHARE, MIN_POLL_S), MAX_POLL_S))
                count = self._decode(int(self._store.get(KEY)))
            else:
                called_off = self._encode(_Count(mine.meeting + 2, 0, 0))
                now = self._store.compare_set(KEY, str(self._encode(count)), str(called_off))
                count = self._decode(int(now))
        if count.meeting > mine.meeting + 1:
            raise reshard.Timeout(
                f"only {arrived} of the group's {self._size} ranks made this call in time, so none went on; "
                "make it on every rank, or pass as group= only the ranks that do"
            )

    def _encode(self, count: _Count) -> int:
        base = self._size + 1
        return (count.meeting * base + count.inside) * base + count.arrived

    def _decode(self, number: int) -> _Count:
        rest, arrived = divmod(number, self._size + 1)
        return _Count(*divmod(rest, self._size + 1), arrived)
