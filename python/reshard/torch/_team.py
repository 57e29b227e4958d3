"""Steps that all ranks of a process group take together, or none does.

A rank that gives up on a call goes on to its next, while a late rank is still at the first. So every vote
says which call it belongs to, and counts only if all ranks say the same.
"""

from __future__ import annotations

import contextlib
import math
import threading
import weakref
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device, _get_process_group_store

import reshard
from reshard._arguments import Deadline

from . import _roll
from ._ballots import (
    Ballot,
    Caller,
    are_of_one_vote,
    have_one_caller,
    refuse_unless_ahead,
    with_leads_counted,
)
from ._meeting import Meetings, wait_for
from ._referee import Referee
from ._saving import EarlierSaves
from ._signals import deferred, interruptible

T = TypeVar("T")

#: The name of a thread whose waits `reshard.to_thread` may cancel.
CANCELLABLE_THREAD = "reshard.to_thread"
LOST_TOUCH = (
    "the ranks of the process group lost touch, and may now hold different versions; "
    "stop serving, and start again with a new process group"
)
_STOP = "stop"


class _Failure(NamedTuple):
    kind: type[reshard.Error]
    message: str
    code: str | None


@dataclass
class _Seats:
    """This rank's subscribers of one model on one group."""

    made: int = 0
    any_replaced: bool = False
    #: When each that is open was paired, by its number.
    open: dict[int, int] = field(default_factory=dict)


class Seat:
    """What tells one subscriber's votes from those of others of its model."""

    def __init__(self, seats: _Seats) -> None:
        self._seats, self._number = seats, seats.made
        self._paired_in: int | None = None
        seats.made += 1
        self.close = weakref.finalize(self, seats.open.pop, self._number, None)

    def caller(self) -> Caller:
        seats = self._seats
        return Caller(
            self._number,
            self._paired_in,
            seats.made,
            seats.any_replaced,
            frozenset(seats.open.copy().values()),
        )

    def pair(self, vote: int, ballots: list[Ballot]) -> None:
        """The subscribers of a vote that counted are one from now on."""
        if not have_one_caller(ballots):
            self._paired_in, self._seats.any_replaced = vote, True
        elif self._paired_in is None:
            self._paired_in = vote
        if self.close.alive:
            self._seats.open[self._number] = self._paired_in


@dataclass
class _Standing:
    """What this rank knows of a group. All the group's users share it."""

    meetings: Meetings
    #: The calls that this rank has left without a vote that counted, since the last one that did.
    missed_calls: int = 0
    #: How many more calls than another rank it had missed before votes that counted. Either it made them
    #: again, or it is still that far ahead. It is None until the ranks have differed so.
    lead: int | None = None
    seats: dict[str, _Seats] = field(default_factory=dict)
    #: For each call that gave up while it waited for asynchronous saves, their threads. It counts as missed
    #: only after their votes, as it does on a rank whose saves had ended.
    missed_behind: list[list[threading.Thread]] = field(default_factory=list)
    has_lost_touch: bool = False
    #: How many votes this rank has joined, whatever came of them. It is the same on all ranks.
    votes: int = 0
    #: The vote that this rank has left before all had come.
    left_behind: dist.Work | None = None
    #: All ranks get one in the same call, before their first write.
    referee: Referee | None = None

    def count_vote(self, ballots: list[Ballot], rank: int) -> None:
        missed = [it.missed_calls for it in ballots]
        if len(set(missed)) > 1:
            self.lead = (self.lead or 0) + missed[rank] - min(missed)
        self.missed_calls = 0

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
            self._standing = _standings.setdefault(group, _Standing(Meetings(group)))
        self._device = None if group is None else _device_of(group)

    def first_given(self, key: str, value: str) -> str:
        """The value of the first rank that ever gave one for this key. It waits for no other rank."""
        if self.group is None or self.size == 1:
            return value
        return _get_process_group_store(self.group).compare_set(f"reshard/{key}", "", value).decode()

    def seat(self, model: str) -> Seat:
        """For a new subscriber. Ranks pair theirs in the order in which they were made."""
        seats = {} if self._standing is None else self._standing.seats
        return Seat(seats.setdefault(model, _Seats()))

    def call(
        self, name: str, timeout: float | None = None, detail: Hashable = None, seat: Seat | None = None
    ) -> Call:
        """Begin a call that all ranks make, once this rank's asynchronous saves on the group have ended.

        Args:
            name: The operation and the model, as an error message would put them.
            timeout: Seconds for those saves and the first step. Without one, a late rank is awaited up to
                the process group's timeout.
            detail: What tells this call from others of the same name. Ranks that are known to be in step
                may differ in it.
            seat: That of the subscriber which calls.
        """
        return Call(self, name, self._after_saves(timeout), detail, seat)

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

    def _gather(self, standing: _Standing, ballot: Ballot, timeout: float | None) -> list[Ballot]:
        assert self.group is not None
        cancellable = threading.current_thread().name == CANCELLABLE_THREAD
        if timeout is None and cancellable and not ballot.earlier_votes:
            # Nothing could cancel a wait inside the collective.
            timeout = _timeout_of(self.group)
        ballots, deadline = [ballot] * self.size, None if timeout is None else Deadline(timeout, 0)
        if (left_behind := standing.left_behind) is not None:
            standing.meetings.come_back(left_behind, timeout)
            standing.left_behind = None
            with self._collectives(standing):
                left_behind.wait()
        left = None if deadline is None else deadline.left()
        with standing.meetings.meet(left) as interruption, self._collectives(standing):
            standing.votes += 1
            arrival = _roll.arrive(self.group)
            if interruption is None and left is not None:
                interruption = wait_for(arrival, left, "has stopped while it waited for the others")
            if interruption is not None:
                standing.left_behind = _roll.leave(self.group)
                standing.meetings.leave(standing.left_behind)
            elif (leaver := _roll.stay(self.group, arrival)) is None:
                dist.all_gather_object(ballots, ballot, group=self.group)
        if interruption is not None:
            raise interruption
        if leaver is not None:
            raise reshard.Timeout(
                f"rank {leaver} of the group failed, so no rank went on: it gave up on this {ballot.call} "
                "before all had come; make the next call on every rank"
            )
        if are_of_one_vote(ballots):
            standing.count_vote(ballots, self.rank)
        return ballots

    @contextlib.contextmanager
    def _collectives(self, standing: _Standing) -> Iterator[None]:
        # Until they have ended, the ranks can't be trusted to be at the same step.
        standing.has_lost_touch = True
        try:
            with torch.accelerator.device_index(self._device):
                yield
        except RuntimeError as error:
            raise reshard.Unavailable(f"{LOST_TOUCH}: {error}") from error
        standing.has_lost_touch = False


class Call:
    """The votes of one call. Whether to hold another must follow from the earlier ones alone."""

    def __init__(
        self, team: Team, name: str, timeout: float | None, detail: Hashable, seat: Seat | None
    ) -> None:
        self._team, self._name, self._detail, self._seat = team, name, detail, seat
        self.timeout = timeout
        self._votes = 0

    def agree(
        self, step: Callable[[], T], *, finishes: bool = False, outcome: str = "no rank went on"
    ) -> list[T]:
        """Run `step` and return every rank's result. If it raises on any rank, this raises on all.

        With `finishes`, the step runs even if the ranks have lost touch, and signals wait until it has ended.
        `outcome` tells the other ranks what a failure means for them.
        """
        standing = self._team._standing
        if standing is None:
            self._deadline()  # It refuses a timeout that is no number.
            return [step()]
        if standing.has_lost_touch:
            if finishes:
                step()
            raise reshard.Unavailable(LOST_TOUCH)
        with deferred():
            deadline = None
            try:
                deadline = self._deadline()
                with contextlib.nullcontext() if finishes else interruptible():
                    result = step()
            except BaseException as error:
                if not (isinstance(error, Exception) or self._votes):
                    # Whoever interrupts a call doesn't want to wait for ranks that may never come.
                    deadline = Deadline(0, 0)
                # This rank's own failure says more than that another rank is late.
                with contextlib.suppress(reshard.Timeout, reshard.InvalidArgument):
                    self._vote(standing, _failure(error), deadline)
                raise
            results = self._vote(standing, result, deadline)
            for rank, other in enumerate(results):
                if isinstance(other, _Failure):
                    raise other.kind(
                        f"rank {rank} of the group failed, so {outcome}: {other.message}", other.code
                    )
            return results

    def all_or_none(self, votes: Callable[[], bool]) -> bool:
        """Hold the votes that come before a write, and return their answer on all ranks or on none.

        If a rank dies, the last of them can end on some ranks and fail on others. So the first rank to get
        past it writes down how it went, in the group's store and with the referee, and all go by that.
        """
        if (standing := self._team._standing) is None:
            return votes()
        before, failure = standing.votes, None
        try:
            proposal = str(votes())
            if standing.referee is None:
                self._appoint_referee(standing)
        except reshard.Unavailable as error:
            if not standing.has_lost_touch or standing.votes == before:
                raise
            proposal, failure = _STOP, error
        tidies = failure is None and self._team.rank == 0
        decision = standing.meetings.decide(standing.votes, proposal, tidies=tidies)
        if standing.referee is not None:
            decision = standing.referee.decide(standing.votes, decision)
        if decision == _STOP:
            standing.has_lost_touch = True
            raise failure or reshard.Unavailable(LOST_TOUCH)
        return decision == str(True)

    def _appoint_referee(self, standing: _Standing) -> None:
        """The last rank hosts it, since the store is with the first."""
        team, referee = self._team, Referee()
        assert team.group is not None
        store = _get_process_group_store(team.group)
        is_last = team.rank == team.size - 1
        referee.use(self.agree(lambda: referee.host(store, team.size) if is_last else None)[-1])
        standing.referee = referee
        # If this vote ends on any rank, all know the referee.
        self.agree(lambda: None)

    def _deadline(self) -> Deadline | None:
        """After the first vote all ranks are known to be in the call, so none is given up on."""
        return None if self.timeout is None or self._votes else Deadline(self.timeout, math.inf)

    def _vote(self, standing: _Standing, value: object, deadline: Deadline | None) -> list[Any]:
        standing.count_calls_missed_behind_saves()
        caller = None if self._seat is None else self._seat.caller()
        mine = Ballot(
            self._name, self._detail, caller, self._votes, standing.missed_calls, standing.lead, value
        )
        if not self._votes:
            standing.missed_calls += 1
        while True:
            ballots = self._team._gather(standing, mine, None if deadline is None else deadline.left())
            if are_of_one_vote(ballots):
                self._votes += 1
                if self._seat is not None:
                    self._seat.pair(standing.votes, ballots)
                return [ballot.value for ballot in ballots]
            ballots = with_leads_counted(ballots)
            counted = ballots[self._team.rank]
            standing.missed_calls += counted.missed_calls - mine.missed_calls
            standing.lead, mine = counted.lead, counted._replace(value=value)
            refuse_unless_ahead(mine, ballots)


def _device_of(group: dist.ProcessGroup) -> int | None:
    """The accelerator through which this rank votes, or None if the group can vote on the host.

    torch would take the current device of the thread that votes, and that is device 0 on a new thread.
    """
    if _get_object_coll_device(group) == "cpu":
        return None
    bound = group.bound_device_id
    return torch.accelerator.current_device_index() if bound is None else bound.index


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
