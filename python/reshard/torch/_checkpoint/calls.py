"""What torch doesn't tell a back end about the save or load that is calling it."""

from __future__ import annotations

from types import FrameType
from typing import TypeVar

import torch
import torch.distributed as dist
from torch.distributed.checkpoint.utils import _DistWrapper
from torch.futures import Future

from reshard import Error

from .._team import Team

T = TypeVar("T")

#: torch's functions that run one save or load.
_DRIVERS = ("_save_state_dict", "_load_state_dict")


def team_beginning_in(frame: FrameType) -> Team | None:
    """The ranks of the save or load that `frame` runs, or None if it is some other code's.

    These functions ask for the back end's `checkpoint_id` just before their first collective. That is the
    only moment at which a back end can raise without torch then waiting for the other ranks to hear of it.
    No hook is given the process group, so it is taken from the caller's variables.
    """
    ranks = frame.f_locals.get("distW") if frame.f_code.co_name in _DRIVERS else None
    if not isinstance(ranks, _DistWrapper):
        return None
    if not ranks.use_dist:
        return Team(None)
    return Team(dist.group.WORLD if ranks.group is None else ranks.group)


def unknown_torch(what: str) -> Error:
    """The error for a torch whose private names are not those that this back end goes by."""
    return Error(
        f"{what}; use dcp.save, dcp.async_save and dcp.load with the writer or reader itself, and if you "
        f"do, this reshard doesn't support torch {torch.__version__}: upgrade reshard, or use an older torch"
    )


def done(value: T) -> Future[T]:
    future: Future[T] = Future()
    future.set_result(value)
    return future
