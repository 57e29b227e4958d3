"""The collective that opens each vote, and that a rank can join without waiting for it.

A rank without a timeout goes straight into the vote, where it would be stranded by one that gave up. So that
one leaves its answer in the group's queue. It keeps its place before any later collective on the group.
"""

from __future__ import annotations

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device


def have_all_stayed(group: dist.ProcessGroup) -> bool:
    """Wait for every rank's answer."""
    leavers = _answer(group, leaves=False)
    dist.all_reduce(leavers, group=group)
    return not leavers.item()


def leave(group: dist.ProcessGroup) -> dist.Work:
    """Queue this rank's answer. The result ends once every rank has come."""
    work: dist.Work = dist.all_reduce(_answer(group, leaves=True), group=group, async_op=True)
    return work


def _answer(group: dist.ProcessGroup, *, leaves: bool) -> torch.Tensor:
    return torch.tensor([int(leaves)], device=_get_object_coll_device(group))
