"""Steps that all ranks of a process group take together, or none does."""

from __future__ import annotations

import contextlib
import math
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import torch.distributed as dist

import reshard
from reshard._arguments import Deadline

from ._meeting import Meetings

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
        self._meetings = Meetings(group) if group is not None and self.size > 1 else None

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
                self._meetings.meet(None if deadline is None else deadline.left())
                dist.all_gather_object(values, value, group=self._group)
            except reshard.Timeout:
                self._broken = None
                raise
            except RuntimeError as error:
                raise reshard.Unavailable(f"{self._broken}: {error}") from error
            self._broken = None
        return values


def describe(error: BaseException) -> str:
    """What the other ranks are told."""
    return str(error) if isinstance(error, reshard.Error) else repr(error)


def _kind(error: Exception) -> type[reshard.Error]:
    """The class that tells the other ranks what to do next."""
    kinds = (kind for kind in type(error).__mro__ if kind is getattr(reshard, kind.__name__, None))
    return next(kinds, reshard.Error)
