"""Whether the ranks' ballots are of one call, and who gives way if they aren't.

journal/ranks-in-the-same-call.md argues the rules.
"""

from __future__ import annotations

from collections.abc import Hashable
from typing import Any, NamedTuple

import reshard


class Ballot(NamedTuple):
    #: The operation, the model, and the name of the subscriber that calls.
    call: str
    detail: Hashable
    #: How many votes this call has had before.
    earlier_votes: int
    missed_calls: int
    #: By how many calls this rank may be ahead besides.
    lead: int
    value: Any


def are_of_one_vote(ballots: list[Ballot]) -> bool:
    if len({(it.call, it.earlier_votes) for it in ballots}) > 1:
        return False
    return len({it.missed_calls for it in ballots}) == 1 or len({it.detail for it in ballots}) == 1


def with_leads_counted(ballots: list[Ballot]) -> list[Ballot]:
    """For ballots of different calls. If only a lead explains that, one call of it was no retry."""
    leads = [it.lead for it in ballots]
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
        raise reshard.InvalidArgument(
            f"the ranks of the group are in different calls, so none went on: "
            f"{calls}; make the same calls in the same order on every rank, "
            "and give a subscriber the same name on all"
        )
