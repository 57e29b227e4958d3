"""Checking that the ranks which meet for a save are making the same one.

A save can fail on some ranks before the others have reached it. Their next save would then meet the others'
current one, and commit a mix of two steps.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

from reshard import InvalidArgument

from .._team import Team

#: Stands for the id of a save that failed before torch gave it. No pin has this name.
UNKNOWN_ID = ""

#: For each model, the ids of this rank's saves that have failed since the ranks last agreed on one.
_missed: defaultdict[Hashable, list[str | None]] = defaultdict(list)


class _Save(NamedTuple):
    name: str
    pin: str | None
    missed: list[str | None]


@contextmanager
def missed_if_it_fails(model: Hashable, pin: str | None) -> Iterator[None]:
    """Surrounds what a save does before the ranks have agreed on it."""
    try:
        yield
    except BaseException:
        _missed[model].append(pin)
        raise


def agree(team: Team, model: Hashable, name: str, pin: str | None, timeout: float | None) -> None:
    """Wait for all ranks, and raise on all unless they are at the same save."""
    missed = list(_missed[model])
    saves = team.agree(lambda: _Save(name, pin, missed), timeout)
    names, pins = {save.name for save in saves}, {save.pin for save in saves}
    if len(names) > 1 or len(pins - {None}) > 1:
        raise InvalidArgument(
            f"the ranks are not making the same save: they gave the models {sorted(names)} and the ids "
            f"{sorted(filter(None, pins))}; make the same saves in the same order on every rank"
        )
    # A rank that is behind would give the id of a save that another has missed.
    maybe_missed = any(pin in save.missed or save.missed[-1:] == [UNKNOWN_ID] for save in saves)
    proven_by_id = None not in pins and not maybe_missed
    if len({len(save.missed) for save in saves}) > 1 and not proven_by_id:
        raise InvalidArgument(
            f"an earlier save of model {name!r} failed on some ranks before the others reached it, so they "
            "may be at different steps; give this save a new checkpoint_id, such as its step, on every rank"
        )
    del _missed[model][: len(missed)]
