"""Runs a replica's vote, which Rust decides, over a framework's own way from rank to rank."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeAlias, TypeVar

from . import _native

T = TypeVar("T")

#: Runs a step, and returns every rank's result. If the step raises on any rank, it raises on all.
Exchange: TypeAlias = Callable[[Callable[[], T]], list[T]]


class Ballot(NamedTuple):
    """What one rank has staged."""

    version: int
    #: The number or the pin that it asked for, if it takes only what a rank that asked the same has found.
    asked: str | None = None
    #: The ranks that give the same here must have the same version.
    model: int = 0


def agree(
    exchange: Exchange[T],
    rank: int,
    stage: Callable[[int | None], T],
    ballots: Callable[[list[T]], list[Ballot]],
) -> list[T]:
    """Have all ranks stage one version, and return what each then says of it.

    `stage` is called with None, and again with each version that this rank should prefer to the one it has.
    """
    vote, notes = _native.Vote(rank), exchange(partial(stage, None))
    while True:
        is_agreed, preferred = vote.count(list(ballots(notes)))
        if is_agreed:
            return notes
        notes = exchange(partial(notes.__getitem__, rank) if preferred is None else partial(stage, preferred))


def confirm(versions: list[int]) -> None:
    """Raise unless the ranks, which were each given their version, have the same."""
    _native.Vote.confirm(versions)
