"""Whether the ranks' ballots are of one call, and who gives way if they aren't.

journal/ranks-in-the-same-call.md argues the rules.
"""

from __future__ import annotations

import itertools
from collections.abc import Hashable
from typing import Any, NamedTuple

import reshard


class Caller(NamedTuple):
    """Which of a model's subscribers on a group makes a call."""

    #: Its place in the order in which this rank made them.
    number: int
    #: The vote in which the ranks' subscribers were paired. It is None until one of its votes has counted.
    paired_in: int | None
    #: How many this rank has made.
    made: int
    #: Whether any were paired out of order, as when one rank had made its own anew.
    any_replaced: bool
    #: The `paired_in` of all that this rank has open.
    open: frozenset[int]

    @property
    def identity(self) -> tuple[bool, int]:
        return (False, self.number) if self.paired_in is None else (True, self.paired_in)


class Ballot(NamedTuple):
    call: str
    detail: Hashable
    caller: Caller | None
    #: How many votes this call has had before.
    earlier_votes: int
    missed_calls: int
    #: By how many calls this rank may be ahead besides. It is None if no vote has left that in doubt.
    lead: int | None
    value: Any


def are_of_one_vote(ballots: list[Ballot]) -> bool:
    if len({(it.call, it.earlier_votes) for it in ballots}) > 1:
        return False
    if len({it.missed_calls for it in ballots}) > 1:
        return have_one_caller(ballots) and len({it.detail for it in ballots}) == 1
    if have_one_caller(ballots) or all(it.lead is None for it in ballots):
        return True
    return _may_be_replacement(ballots) and len(set(_leads(ballots))) == 1


def have_one_caller(ballots: list[Ballot]) -> bool:
    return len({it.caller and it.caller.identity for it in ballots}) == 1


def with_leads_counted(ballots: list[Ballot]) -> list[Ballot]:
    """For ballots of different calls. If only a lead explains that, one call of it was no retry."""
    leads = _leads(ballots)
    if len({(it.earlier_votes, it.missed_calls) for it in ballots}) > 1 or len(set(leads)) == 1:
        return ballots
    return [
        it._replace(missed_calls=it.missed_calls + 1, lead=lead - 1) if lead == max(leads) else it
        for it, lead in zip(ballots, leads, strict=True)
    ]


def refuse_unless_ahead(mine: Ballot, ballots: list[Ballot]) -> None:
    """The ranks that are behind give up their call as the others did, and those wait for them to catch up."""

    def progress(ballot: Ballot) -> tuple[bool, int]:
        return not ballot.earlier_votes, ballot.missed_calls

    rank, ahead = max(enumerate(ballots), key=lambda it: progress(it[1]))
    if progress(mine) < progress(ahead):
        raise reshard.Timeout(
            f"rank {rank} of the group has given up on this {mine.call}, and is at a later call; "
            "make the next call on every rank"
        )
    if mine.earlier_votes or all(progress(it) == progress(mine) for it in ballots):
        calls = sorted({it.call for it in ballots})
        by_whom = " by different subscribers" if len(calls) == 1 and not have_one_caller(ballots) else ""
        raise reshard.InvalidArgument(
            f"the ranks of the group are in different calls, so none went on: "
            f"{calls}{by_whom}; make the same calls in the same order on every rank"
        )


def _may_be_replacement(ballots: list[Ballot]) -> bool:
    """Whether the callers may differ only because some ranks have made their subscriber anew."""
    callers = {it.caller for it in ballots if it.caller is not None}
    if len({it.call for it in ballots}) > 1 or len({it.paired_in for it in callers} - {None}) > 1:
        return False
    for new, old in itertools.product(callers, repeat=2):
        if new.paired_in is None and old.paired_in in new.open and old.open - new.open:
            # That rank still has this subscriber, and has closed another.
            return False
    return len({it.made for it in callers}) > 1 or any(it.any_replaced for it in callers)


def _leads(ballots: list[Ballot]) -> list[int]:
    """A rank that has yet to make a subscriber which another has made isn't ahead of that one."""
    made = [it.caller.made if it.caller else 0 for it in ballots]
    front = max(made) if _may_be_replacement(ballots) else 0
    return [(it.lead or 0) if count >= front else 0 for it, count in zip(ballots, made, strict=True)]
