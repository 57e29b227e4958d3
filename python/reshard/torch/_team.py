"""Steps that all ranks of a process group take together, or none does."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import torch.distributed as dist

import reshard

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

    def agree(self, step: Callable[[], T]) -> list[T]:
        """Runs `step` and returns every rank's result. If it raises on any rank, this raises on all."""
        if self._broken:
            raise reshard.Unavailable(self._broken)
        try:
            result = step()
        except Exception as error:
            self._gather(_Failure(_kind(error), describe(error)))
            raise
        results = self._gather(result)
        for rank, other in enumerate(results):
            if isinstance(other, _Failure):
                raise other.kind(f"rank {rank} of the group failed, so no rank went on: {other.message}")
        return results

    def _gather(self, value: object) -> list[Any]:
        values = [value] * self.size
        if self.size > 1:
            # Until the collective has ended, the ranks can't be trusted to be at the same step.
            self._broken = (
                "the ranks of the process group lost touch, and may now hold different versions; "
                "stop serving, and start again with a new process group"
            )
            try:
                dist.all_gather_object(values, value, group=self._group)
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
