"""What torch doesn't tell a back end about the save or load that is calling it.

Each of these finds it in torch's stack frames. Where a torch has other names, the back end notices that a
call has come further than it could have unseen, and refuses it.
"""

from __future__ import annotations

import copy
import functools
import os
import sys
import threading
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as dist
from torch.distributed.checkpoint.metadata import Metadata
from torch.distributed.checkpoint.utils import _DistWrapper
from torch.futures import Future

from reshard import Error
from reshard._torch.ranks.team import Team

T = TypeVar("T")

_PACKAGE = "torch.distributed.checkpoint."
_PROCESS_EXECUTOR = f"{_PACKAGE}_async_process_executor"
#: torch's functions that run one save or load.
_DRIVERS = ("_save_state_dict", "_load_state_dict")
#: The collectives through which they take each step together.
_COLLECTIVES = ("gather_object", "scatter_object", "broadcast_object", "all_gather_object")


class Entrance(NamedTuple):
    """A call of `dcp.save`, `async_save` or `load`, before it has asked any `Stateful` for its state."""

    function: str
    #: For `async_save`, these are the very keywords that it is about to get.
    arguments: dict[str, Any]
    #: Whether torch made the call, as the second half of an `async_save`.
    is_torchs: bool = False

    @property
    def checkpoint_id(self) -> str | None:
        given = self.arguments.get("checkpoint_id")
        return None if given is None else os.fspath(given)

    @property
    def is_in_a_process(self) -> bool:
        return getattr(self.arguments.get("async_checkpointer_type"), "value", None) == "process"

    @property
    def team(self) -> Team:
        is_alone = self.arguments.get("no_dist") or not dist.is_initialized()
        return Team(None if is_alone else self.arguments.get("process_group") or dist.group.WORLD)


def entrance_at(frame: FrameType) -> Entrance | None:
    """The call that is beginning, if `frame` is torch's and tests whether it was given a back end.

    No documented hook runs before the state is gathered, which may fail on one rank alone.
    """
    frames = _frames_of_torch(frame)
    match [it.f_code.co_name for it in frames]:
        case ["_storage_setup", "save" | "load" as function, *_]:
            is_torchs = any(it.f_globals["__name__"].startswith(f"{_PACKAGE}_async") for it in frames)
            return Entrance(function, dict(frames[1].f_locals), is_torchs)
        case ["_msg_dict_from_dcp_method_args", "_get_msg_dict", "wrapper", *_]:
            logged = frames[2].f_locals
            if getattr(logged.get("func"), "__name__", None) == "async_save" and "kwargs" in logged:
                return Entrance("async_save", logged["kwargs"])
    return None


def team_beginning_in(frame: FrameType) -> Team | None:
    """The ranks of the save or load that `frame` runs, or None if it is some other code's.

    These functions ask for the back end's `checkpoint_id` just before their first collective. That is the
    last moment at which a back end can raise without torch then waiting for the other ranks to hear of it.
    No hook is given the process group, so it is taken from the caller's variables.
    """
    ranks = frame.f_locals.get("distW") if frame.f_code.co_name in _DRIVERS else None
    if not isinstance(ranks, _DistWrapper):
        return None
    if not ranks.use_dist:
        return Team(None)
    return Team(dist.group.WORLD if ranks.group is None else ranks.group)


def meet_before_each_step(driver: FrameType, team: Team, name: str, timeout: float | None) -> None:
    """Have this save or load enter each of torch's collectives only once all ranks have come to it."""
    ranks = driver.f_locals["distW"]

    def after_meeting(collective: Callable[..., T], *arguments: Any, **keywords: Any) -> T:
        team.call(f"{collective.__name__} in the {name}", timeout).agree(lambda: None)
        return collective(*arguments, **keywords)

    for collective in _COLLECTIVES:
        setattr(ranks, collective, functools.partial(after_meeting, getattr(ranks, collective)))


def planned_metadata(frame: FrameType) -> Metadata:
    """What the planner has just made, for the coordinator. No hook is given it before the data is written."""
    drivers = (it for it, _ in traceback.walk_stack(frame) if it.f_code.co_name in _DRIVERS)
    metadata = next((it.f_locals.get("global_metadata") for it in drivers), None)
    if not isinstance(metadata, Metadata):
        raise unknown_torch("the planner's metadata wasn't found, so it can't be saved")
    return metadata


def label_result(driver: FrameType, storage_data: Callable[[], object]) -> None:
    """Have this save return a `Metadata` of its own, since a planner that caches gives all saves the same."""
    ranks = driver.f_locals["distW"]
    write = ranks.all_reduce

    def labelled(*arguments: Any, **keywords: Any) -> Metadata:
        metadata: Metadata = copy.copy(write(*arguments, **keywords))
        metadata.storage_data = storage_data()
        return metadata

    ranks.all_reduce = labelled


def has_saving_process() -> bool:
    """Until it has, an `async_save` in process mode makes a collective call to start one."""
    executor = sys.modules.get(_PROCESS_EXECUTOR)
    return getattr(executor, "_CHECKPOINT_PROCESS", None) is not None


def threads_saving_in_a_process() -> list[threading.Thread]:
    """The threads that are starting torch's saving process or waiting for it, with whatever writer."""
    busy = {
        ident
        for ident, top in sys._current_frames().items()
        for frame, _ in traceback.walk_stack(top)
        if frame.f_globals.get("__name__") == _PROCESS_EXECUTOR
        and frame.f_code.co_name == "_execute_save_impl"
    }
    return [it for it in threading.enumerate() if it.ident in busy]


def had_an_entrance(driver: FrameType) -> bool:
    """It is false for the deprecated `save_state_dict` and `load_state_dict`, which gather no state."""
    return [it.f_code.co_name for it in _frames_of_torch(driver)[1:2]] in (["save"], ["load"])


def _frames_of_torch(frame: FrameType | None) -> list[FrameType]:
    """From `frame` outwards, up to the first that isn't of torch's checkpoint package."""
    frames = []
    while frame is not None and frame.f_globals.get("__name__", "").startswith(_PACKAGE):
        frames.append(frame)
        frame = frame.f_back
    return frames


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
