"""Checking that the ranks which meet for a save or a load are making the same one.

A call can fail on some ranks before the others have reached it. Their next call would then meet the others'
current one, and mix two steps. A failure is easy to overlook, so each rank writes down every call as it is
made, and those that never came to an agreement are the ones that it missed.
"""

from __future__ import annotations

import threading
from collections import defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from types import FrameType
from typing import NamedTuple

import torch

from reshard import InvalidArgument
from reshard._claims import Claim
from reshard._native import draw_launch
from reshard._torch.ranks.team import Team

from .calls import meet_before_each_step


@dataclass
class _Ledger:
    #: How many calls had been made when the ranks last agreed on one in this process, that one included.
    settled: int = 0
    #: The ids of the calls since then.
    ids: list[str | None] = field(default_factory=list)
    #: `settled` as torch's saving process has it, in memory that is shared with that.
    elsewhere: torch.Tensor | None = None

    def settle(self, made: int) -> None:
        with _lock:
            if made > self.settled:
                del self.ids[: made - self.settled]
                self.settled = made

    def catch_up(self) -> None:
        if self.elsewhere is not None:
            self.settle(int(self.elsewhere))


#: A saving thread settles a call while the caller's thread enters the next.
_lock = threading.Lock()
_ledgers: defaultdict[Hashable, _Ledger] = defaultdict(_Ledger)


class Entry:
    """A call's place among those of its kind. It goes with a save into torch's saving process."""

    def __init__(self, kind: Hashable, members: tuple[int, ...], checkpoint_id: str | None) -> None:
        self._key, self.id = (kind, members), checkpoint_id
        ledger = _ledgers[self._key]
        self._shared: torch.Tensor | None = None
        ledger.catch_up()
        with _lock:
            self._first, self._earlier = ledger.settled, list(ledger.ids)
            if members:
                ledger.ids.append(checkpoint_id)

    def missed(self) -> list[str | None]:
        """The ids of this rank's calls between the last one that the ranks agreed on and this one."""
        (ledger := _ledgers[self._key]).catch_up()
        return self._earlier[max(0, ledger.settled - self._first) :]

    def share(self) -> None:
        """Let this process hear of it when the saving process settles this call."""
        if (ledger := _ledgers[self._key]).elsewhere is None:
            ledger.elsewhere = torch.zeros((), dtype=torch.int64, device="cpu")
            ledger.elsewhere.share_memory_()  # type: ignore[no-untyped-call]
        self._shared = ledger.elsewhere

    def settle(self) -> None:
        made = self._first + len(self._earlier) + 1
        _ledgers[self._key].settle(made)
        if self._shared is not None:
            self._shared.fill_(made)


class _Save(NamedTuple):
    id: str | None
    missed: list[str | None]
    launch: str
    claim: Claim
    has_timeout: bool


def agree_on_save(
    driver: FrameType, team: Team, entry: Entry, name: str, claim: Claim, timeout: float | None
) -> tuple[str, bool]:
    """Wait for all ranks, and raise on all unless they are at the same save.

    It returns the save's launch, and whether any rank has claimed the model.
    """
    call = team.call(f"save of model {name!r}", timeout)
    saves = call.agree(lambda: _Save(entry.id, entry.missed(), draw_launch(), claim, timeout is not None))
    ids = {save.id for save in saves}
    if len(ids - {None}) > 1:
        raise InvalidArgument(
            f"the ranks are not making the same save: they gave the ids {sorted(filter(None, ids))}; "
            "make the same saves in the same order on every rank"
        )
    # A rank that is behind would give the id of a save that another has missed.
    proven_by_id = None not in ids and not any(entry.id in save.missed for save in saves)
    if len({len(save.missed) for save in saves}) > 1 and not proven_by_id:
        raise InvalidArgument(
            f"an earlier save of model {name!r} failed on some ranks before the others reached it, so they "
            "may be at different steps; give this save a new checkpoint_id, such as its step, on every rank"
        )
    entry.settle()
    if any(save.claim.is_late for save in saves):
        raise InvalidArgument(
            f"this trainer claimed model {name!r} only after its last load, so another may have saved a "
            f"later state; call `store.claim({name!r})` first, and then `exists()` and `dcp.load`"
        )
    if (found := max(save.claim.found for save in saves)) > max(save.claim.known for save in saves):
        raise InvalidArgument(
            f"model {name!r} had version {found} when this trainer claimed it, and no rank that saves has "
            f"loaded it under that claim, so nothing was saved; if the state comes from that version, or is "
            f"meant to replace it, give the writer `after={found}`"
        )
    if any(save.has_timeout for save in saves):
        meet_before_each_step(driver, team, f"save of model {name!r}", timeout)
    return saves[0].launch, any(save.claim.is_made for save in saves)


def agree_on_load(driver: FrameType, team: Team, entry: Entry, request: str, timeout: float | None) -> None:
    """Wait for all ranks. They may ask for different checkpoints only if they are at the same load."""
    name = "load of a checkpoint"
    loads = team.call(name, timeout).agree(lambda: (request, len(entry.missed()), timeout is not None))
    requests, misses, has_timeout = map(set, zip(*loads, strict=True))
    if len(requests) > 1 and len(misses) > 1:
        raise InvalidArgument(
            "an earlier load failed on some ranks before the others reached it, and they now ask for "
            f"different checkpoints: {sorted(requests)}; load the same one on every rank"
        )
    entry.settle()
    if any(has_timeout):
        meet_before_each_step(driver, team, name, timeout)
