"""How a replica's workers agree."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from typing import TypeVar

import torch.distributed as dist
from vllm.distributed.parallel_state import get_pcp_group, get_pp_group, get_tp_group

import reshard
from reshard._torch.ranks.team import describe

T = TypeVar("T")


def of_all_ranks(value: T) -> list[T]:
    """What each rank of this replica gives."""
    values = [value]
    for group in (get_tp_group(), get_pcp_group(), get_pp_group()):
        if group.world_size > 1:
            gathered = [values] * group.world_size
            dist.all_gather_object(gathered, values, group.cpu_group)
            values = [it for part in gathered for it in part]
    return values


def place_in_replica() -> tuple[int, int]:
    """This rank's number among those of its replica, and how many they are."""
    rank, ranks = 0, 1
    for group in (get_tp_group(), get_pcp_group(), get_pp_group()):
        rank, ranks = rank + ranks * group.rank_in_group, ranks * group.world_size
    return rank, ranks


def exchange(step: Callable[[], int]) -> list[int]:
    """Run a step that changes no weight, and return each rank's number. If one fails, all do."""
    try:
        number = step()
    except BaseException as error:
        of_all_ranks(describe(error))
        raise
    outcomes: list[int | str] = of_all_ranks(number)
    if failure := next((it for it in outcomes if isinstance(it, str)), None):
        raise reshard.Unavailable(f"another rank failed, so all keep their weights: {failure}")
    return [int(it) for it in outcomes]


@contextlib.contextmanager
def on_all_ranks(wish: bool = False) -> Iterator[list[bool]]:
    """Fail on every rank if the block fails on one. A version may fit one pipeline stage and not the next.

    After the block, the list has each rank's `wish`.
    """
    wishes: list[bool] = []
    try:
        yield wishes
    except BaseException as error:
        of_all_ranks(describe(error))
        raise
    outcomes: list[str | bool] = of_all_ranks(wish)
    if failure := next((it for it in outcomes if isinstance(it, str)), None):
        raise reshard.Unavailable(f"another rank failed to load the version: {failure}")
    wishes += map(bool, outcomes)
