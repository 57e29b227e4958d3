"""Steps that all ranks of a process group take together, or none does."""

from __future__ import annotations

import contextlib
import math
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.distributed_c10d import _get_object_coll_device, _get_process_group_store

import reshard
from reshard._arguments import Deadline

from ._meeting import meetings_of

T = TypeVar("T")


class _Failure(NamedTuple):
    kind: type[reshard.Error]
    message: str


class Team:
    """The ranks of a process group, or this process alone."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self._group = group
        self._broken: str | None = None
        self.rank = 0 if group is None else dist.get_rank(group)
        self.size = 1 if group is None else dist.get_world_size(group)
        if self.rank < 0:
            raise reshard.InvalidArgument("this rank is not a member of `group`")
        self._meetings = meetings_of(group) if group is not None and self.size > 1 else None
        self._device = None if group is None else _device_of(group)

    def first_given(self, key: str, value: str) -> str:
        """The value of the first rank that ever gave one for this key. It waits for no other rank."""
        if self._group is None or self.size == 1:
            return value
        return _get_process_group_store(self._group).compare_set(f"reshard/{key}", "", value).decode()

    def agree(
        self, step: Callable[[], T], timeout: float | None = None, *, outcome: str = "no rank went on"
    ) -> list[T]:
        """Runs `step` and returns every rank's result. If it raises on any rank, this raises on all.

        `timeout` counts from now. Without one, a late rank is awaited up to the process group's timeout.
        `outcome` tells the other ranks what a failure means for them.
        """
        if self._broken:
            raise reshard.Unavailable(self._broken)
        deadline = None
        try:
            deadline = None if timeout is None else Deadline(timeout, math.inf)
            result = step()
        except Exception as error:
            # This rank's own failure says more than that another rank is late.
            with contextlib.suppress(reshard.Timeout):
                self._gather(_Failure(_kind(error), describe(error)), deadline)
            raise
        results = self._gather(result, deadline)
        for rank, other in enumerate(results):
            if isinstance(other, _Failure):
                raise other.kind(f"rank {rank} of the group failed, so {outcome}: {other.message}")
        return results

    def _gather(self, value: object, deadline: Deadline | None) -> list[Any]:
        values = [value] * self.size
        if self._meetings is not None:
            # Until the collective has ended, the ranks can't be trusted to be at the same step.
            self._broken = (
                "the ranks of the process group lost touch, and may now hold different versions; "
                "stop serving, and start again with a new process group"
            )
            try:
                timeout = None if deadline is None else deadline.left()
                with self._meetings.meet(timeout), torch.accelerator.device_index(self._device):
                    dist.all_gather_object(values, value, group=self._group)
            except reshard.Timeout:
                self._broken = None
                raise
            except RuntimeError as error:
                raise reshard.Unavailable(f"{self._broken}: {error}") from error
            self._broken = None
        return values


def _device_of(group: dist.ProcessGroup) -> int | None:
    """The accelerator through which this rank votes, or None if the group can vote on the host.

    torch would take the current device of the thread that votes, and that is device 0 on a new thread.
    """
    if _get_object_coll_device(group) == "cpu":
        return None
    bound = group.bound_device_id
    return torch.accelerator.current_device_index() if bound is None else bound.index


def describe(error: BaseException) -> str:
    """What the other ranks are told."""
    return str(error) if isinstance(error, reshard.Error) else repr(error)


def _kind(error: Exception) -> type[reshard.Error]:
    """The class that tells the other ranks what to do next."""
    kinds = (kind for kind in type(error).__mro__ if kind is getattr(reshard, kind.__name__, None))
    return next(kinds, reshard.Error)
