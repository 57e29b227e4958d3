"""Steps that all ranks of a process group take together, or none does.

A rank that gives up on a call goes on to its next, while a late rank is still at the first. So every vote
says which call it belongs to, and counts only if all ranks say the same.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import hashlib
import math
import pickle
import threading
import weakref
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device, _get_process_group_store

import reshard
from reshard._arguments import Deadline

from .ballots import Ballot, are_of_one_vote, refuse_unless_ahead, with_leads_counted
from .meeting import Meetings, Offer, wait_for
from .saving import EarlierSaves
from .signals import deferred, interruptible

T = TypeVar("T")


class _Failure(NamedTuple):
    kind: type[reshard.Error]
    message: str
    code: str | None


@dataclass
class _Standing:
    """What this rank knows of a group. All the group's users share it."""

    meetings: Meetings
    #: The calls that this rank has left without a vote that counted, since the last one that did.
    missed_calls: int = 0
    #: How many more calls than another rank it had missed before votes that counted. Either it made them
    #: again, or it is still that far ahead.
    lead: int = 0
    #: By model, its open subscribers by name. A model stays here once they have closed.
    subscribers: dict[str, weakref.WeakValueDictionary[str, Any]] = field(default_factory=dict)
    #: For each call that gave up while it waited for asynchronous saves, their threads. It counts as missed
    #: only after their votes, as it does on a rank whose saves had ended.
    missed_behind: list[list[threading.Thread]] = field(default_factory=list)
    #: The vote that this rank has left after it had sent its ballot, and the calls that it had then missed.
    in_doubt: tuple[Offer, int] | None = None

    def count_vote(self, ballots: list[Ballot] | None, rank: int, calls: int) -> bool:
        """Tell whether the vote counts. If so, it settles this many of the calls that were missed."""
        if ballots is None or not are_of_one_vote(ballots):
            return False
        self.lead += ballots[rank].missed_calls - min(it.missed_calls for it in ballots)
        self.missed_calls -= calls
        return True

    def is_completed(self) -> bool:
        """Whether the vote that was in doubt has ended."""
        return self.in_doubt is None or not self.in_doubt[0].is_in_doubt or self.meetings.failure is not None

    def count_calls_missed_behind_saves(self) -> None:
        for threads in self.missed_behind.copy():
            if threading.current_thread() not in threads:
                self.missed_behind.remove(threads)
                self.missed_calls += 1


_standings: weakref.WeakKeyDictionary[dist.ProcessGroup, _Standing] = weakref.WeakKeyDictionary()


class Team:
    """The ranks of a process group, or this process alone."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self.group = group
        self.rank = 0 if group is None else dist.get_rank(group)
        self.size = 1 if group is None else dist.get_world_size(group)
        if self.rank < 0:
            raise reshard.InvalidArgument("this rank is not a member of `group`")
        #: The ranks' numbers in the default group. A process that is alone has none.
        self.members: tuple[int, ...] = ()
        self._standing = None
        if group is not None and self.size > 1:
            self.members = tuple(dist.get_process_group_ranks(group))
            self._standing = _standings.get(group) or _standings.setdefault(group, _Standing(Meetings(group)))

    def first_given(self, key: str, value: str) -> str:
        """The value of the first rank that ever gave one for this key. It waits for no other rank."""
        if self.group is None or self.size == 1:
            return value
        return _get_process_group_store(self.group).compare_set(f"reshard/{key}", "", value).decode()

    def check_name(self, model: str, name: str | None) -> None:
        """Refuse a new subscriber whose votes could pass for those of another of its model."""
        if self._standing is None or (others := self._standing.subscribers.get(model)) is None:
            return
        if name is not None and name in others:
            # It may only be garbage, which each rank would collect at another time.
            gc.collect()
        if name is None or name in others:
            problem = "has no name" if name is None else f"has the name {name!r} of one that is open"
            raise reshard.InvalidArgument(
                f"this isn't the first subscriber of model {model!r} on its process group, and {problem}; "
                "pass a name= that no open one has, and the same on every rank. To replace a subscriber, "
                "close it and pass its name"
            )

    def enrol(self, model: str, name: str, subscriber: object) -> Callable[[], object]:
        """Keep the name taken until the result is called, or the subscriber has gone."""
        by_model = {} if self._standing is None else self._standing.subscribers
        others = by_model.setdefault(model, weakref.WeakValueDictionary())
        others[name], own = subscriber, id(subscriber)
        return lambda: id(others.get(name)) == own and others.pop(name)

    def call(self, name: str, timeout: float | None = None, detail: Hashable = None, series: int = 0) -> Call:
        """Begin a call that all ranks make, once this rank's asynchronous saves on the group have ended.

        Args:
            name: The operation, the model and who calls, as an error message would put them.
            timeout: Seconds for those saves and the first vote, and again for each later vote. Without one,
                a late rank is awaited up to the process group's timeout.
            detail: What tells this call from others of the same name. Ranks that are known to be in step
                may differ in it.
            series: A number for calls after whose first failure there are no more, as a publisher's. Any of
                their votes may be interrupted, and a rank at which one fails must `leave` the series.
        """
        return Call(self, name, self._after_saves(timeout), detail, series)

    def leave(self, series: int) -> None:
        """Have the other ranks' calls of that series fail. It waits for none of them."""
        if self._standing is not None:
            self._standing.meetings.leave(series)

    def outwait_saves(self) -> None:
        """Wait for those saves without a limit, so that they use none of the next call's timeout."""
        self._after_saves(None)

    def _after_saves(self, timeout: float | None) -> float | None:
        """It returns what is left of the timeout."""
        if self.group is None or self._standing is None or not (saves := EarlierSaves(self.group)).threads:
            return timeout
        try:
            deadline = None if timeout is None else Deadline(timeout, 0)
            saves.wait(None if deadline is None else deadline.left())
        except BaseException:
            self._standing.missed_behind.append(saves.threads)
            raise
        return None if deadline is None else deadline.left()


class Call:
    """The votes of one call. Whether to hold another must follow from the earlier ones alone."""

    def __init__(self, team: Team, name: str, timeout: float | None, detail: Hashable, series: int) -> None:
        self._team, self._name, self._detail, self._series = team, name, detail, series
        #: What the next vote takes the maxima of.
        self._values: torch.Tensor | None = None
        self.timeout = timeout
        #: Whether the other ranks may have gone on after a vote whose outcome this rank hasn't learnt.
        self.is_in_doubt = False
        self._votes = 0

    def agree(
        self, step: Callable[[], T], *, finishes: bool = False, outcome: str = "no rank went on"
    ) -> list[T]:
        """Run `step` and return every rank's result. If it raises on any rank, this raises on all.

        With `finishes`, the step runs even if the ranks have lost touch, signals wait until it has ended, and
        the call's timeout doesn't limit the wait for the others' steps.
        `outcome` tells the other ranks what a failure means for them.
        """
        standing = self._team._standing
        if standing is None:
            self._deadline()  # It refuses a timeout that is no number.
            return [step()]
        if standing.meetings.failure is not None:
            if finishes:
                step()
            raise reshard.Unavailable(standing.meetings.failure)
        with deferred():
            deadline = None
            try:
                deadline = None if finishes else self._deadline()
                with contextlib.nullcontext() if finishes else interruptible():
                    result = step()
            except BaseException as error:
                if not isinstance(error, Exception) and (self._series or not self._votes):
                    # Whoever interrupts a call doesn't want to wait for ranks that may never come.
                    deadline = Deadline(0, 0)
                # This rank's own failure says more than that another rank is late.
                with contextlib.suppress(reshard.Timeout, reshard.InvalidArgument):
                    self._vote(standing, _failure(error), deadline)
                self.is_in_doubt = False
                raise
            try:
                results = self._vote(standing, result, deadline)
            finally:
                self.is_in_doubt &= not finishes
            for rank, other in enumerate(results):
                if isinstance(other, _Failure):
                    raise other.kind(
                        f"rank {rank} of the group failed, so {outcome}: {other.message}", other.code
                    )
            return results

    def distinct(self, step: Callable[[], T]) -> list[T]:
        """The different results that aren't empty. For long ones, since only one rank with each sends it."""
        own, rank = functools.cache(step), self._team.rank
        digests = self.agree(lambda: hashlib.sha256(repr(own()).encode()).digest())
        return [
            it for it in self.agree(lambda: own() if digests.index(digests[rank]) == rank else None) if it
        ]

    def maximum(self, step: Callable[[], torch.Tensor]) -> torch.Tensor:
        """For each element of what `step` gives up, the largest of any rank, on the host.

        An earlier vote must have shown that all ranks give the same size and dtype.
        """

        def bring() -> None:
            self._values = step().cpu()

        try:
            self.agree(bring)
            assert self._values is not None
            return self._values
        finally:
            self._values = None

    def _deadline(self) -> Deadline | None:
        return None if self.timeout is None else Deadline(self.timeout, math.inf)

    def _vote(self, standing: _Standing, value: object, deadline: Deadline | None) -> list[Any]:
        assert self._team.group is not None
        deadline = deadline or Deadline(_timeout_of(self._team.group), 0)
        standing.count_calls_missed_behind_saves()
        is_first = not self._votes
        standing.missed_calls += is_first
        if standing.in_doubt is not None:
            wait_for(standing, deadline.left(), "is still stopped in an earlier vote")
            (offer, calls), standing.in_doubt = standing.in_doubt, None
            standing.count_vote(offer.messages(), self._team.rank, calls)
        while True:
            missed = standing.missed_calls - is_first
            mine = Ballot(self._name, self._detail, self._votes, missed, standing.lead, value)
            ballots = self._exchange(standing, mine, deadline)
            if standing.count_vote(ballots, self._team.rank, standing.missed_calls):
                self._votes += 1
                return [ballot.value for ballot in ballots]
            ballots = with_leads_counted(ballots)
            counted = ballots[self._team.rank]
            standing.missed_calls += counted.missed_calls - missed
            standing.lead = counted.lead
            refuse_unless_ahead(counted, ballots)

    def _exchange(self, standing: _Standing, ballot: Ballot, deadline: Deadline) -> list[Ballot]:
        is_first = not self._votes
        offer = Offer(
            pickle.dumps(ballot), waits_for_return=is_first, series=self._series, values=self._values
        )
        try:
            standing.meetings.exchange(offer, deadline.left(), is_interruptible=is_first)
        except BaseException:
            if offer.sent_at is not None:
                standing.in_doubt, self.is_in_doubt = (offer, standing.missed_calls), True
            raise
        if (ballots := offer.messages()) is None:
            raise reshard.Timeout(
                f"rank {offer.outcome!r} of the group failed, so no rank went on: it gave up on this "
                f"{ballot.call} before all had come; make the next call on every rank"
            )
        return ballots


def _timeout_of(group: dist.ProcessGroup) -> float:
    backend: Any = group._get_backend(torch.device(_get_object_coll_device(group)))
    return float(backend.options._timeout.total_seconds())


def describe(error: BaseException) -> str:
    """What the other ranks are told."""
    return str(error) if isinstance(error, reshard.Error) else repr(error)


def _failure(error: BaseException) -> _Failure:
    """Its class tells the other ranks what to do next. After an interruption, that is to call again."""
    kinds = (kind for kind in type(error).__mro__ if kind is getattr(reshard, kind.__name__, None))
    otherwise = reshard.Error if isinstance(error, Exception) else reshard.Timeout
    return _Failure(
        next(kinds, otherwise), describe(error), error.code if isinstance(error, reshard.Error) else None
    )
