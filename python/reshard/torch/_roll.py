"""The collective that opens each vote, and that a rank can join without waiting for it.

A rank without a timeout goes straight into the vote, where it would be stranded by one that gave up. So that
one leaves its answer in the group's queue. It keeps its place before any later collective on the group.
"""

from __future__ import annotations

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device

#: A rank that leaves answers with its number.
_STAYS = -1


def stay(group: dist.ProcessGroup) -> int | None:
    """Wait for every rank's answer, and return a rank that has left, if any has."""
    answer = _answer(group, _STAYS)
    dist.all_reduce(answer, dist.ReduceOp.MAX, group)
    return None if (leaver := int(answer)) == _STAYS else leaver


def leave(group: dist.ProcessGroup) -> dist.Work:
    """Queue this rank's answer. The result ends once every rank has come."""
    answer = _answer(group, dist.get_rank(group))
    work: dist.Work = dist.all_reduce(answer, dist.ReduceOp.MAX, group, async_op=True)
    return work


def _answer(group: dist.ProcessGroup, value: int) -> torch.Tensor:
    return torch.tensor([value], device=_get_object_coll_device(group))
