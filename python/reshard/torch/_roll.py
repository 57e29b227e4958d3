"""The collectives that open each vote, and that a rank can join without waiting for them.

A rank without a timeout goes straight into the vote, where it would be stranded by one that gave up. So that
one leaves its answer in the group's queue. It keeps its place before any later collective on the group.

An answer can't be taken back, and a rank may have stopped since it was counted at the meeting. So a
collective that binds nobody comes first, and shows that all are still running.
"""

from __future__ import annotations

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device

#: A rank that leaves answers with its number.
_STAYS = -1


def arrive(group: dist.ProcessGroup) -> dist.Work:
    """Queue word that this rank is here. It must then `stay` or `leave`."""
    return _queue(group, _STAYS)


def stay(group: dist.ProcessGroup, arrival: dist.Work) -> int | None:
    """Wait for every rank's answer, and return a rank that has left, if any has."""
    answer = _answer(group, _STAYS)
    dist.all_reduce(answer, dist.ReduceOp.MAX, group)
    arrival.wait()
    return None if (leaver := int(answer)) == _STAYS else leaver


def leave(group: dist.ProcessGroup) -> dist.Work:
    """Queue this rank's answer. The result ends once every rank has come."""
    return _queue(group, dist.get_rank(group))


def _queue(group: dist.ProcessGroup, value: int) -> dist.Work:
    work: dist.Work = dist.all_reduce(_answer(group, value), dist.ReduceOp.MAX, group, async_op=True)
    return work


def _answer(group: dist.ProcessGroup, value: int) -> torch.Tensor:
    return torch.tensor([value], device=_get_object_coll_device(group))
