"""How a replica's workers agree, and what the back end adds to vLLM's `Worker`."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any, TypeVar

import torch.distributed as dist
from vllm.distributed.parallel_state import get_pcp_group, get_pp_group, get_tp_group
from vllm.v1.worker.gpu_worker import Worker

import reshard

from ._follower import logger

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


def extend_worker(engine: type) -> None:
    """Change the workers whose back end is an `engine`. Any other behaves as before."""

    def replace(name: str, ours: Callable[..., Any]) -> None:
        theirs = getattr(Worker, name)

        @functools.wraps(theirs)
        def method(worker: Worker, *arguments: Any, **keywords: Any) -> Any:
            call = functools.partial(theirs, worker, *arguments, **keywords)
            return ours(worker, call) if isinstance(worker.weight_transfer_engine, engine) else call()

        setattr(Worker, name, method)

    # vLLM would call an engine unready after any failed update, though most of ours change nothing.
    replace("has_incomplete_weight_update", lambda worker, _: worker.weight_transfer_engine.torn)
    replace("init_weight_transfer_engine", _failing_last)
    replace("shutdown_weight_transfer_engine", _failing_last)
    replace("start_weight_update", _failing_last)
    replace("finish_weight_update", _failing_last)
    replace("update_weights", functools.partial(_failing_last, fails_on_all=True))
    Worker.reshard_staging = _staging
    Worker.reshard_dtype = _dtype


def _failing_last(worker: Worker, call: Callable[[], None], *, fails_on_all: bool = False) -> None:
    """Make a call, and raise any rank's failure on the last rank alone.

    Before 0.36, vLLM's executor stops reading its workers' replies at the first failure. It would take the
    rest for the replies to the next call, and so on until it is restarted.
    """
    config = worker.parallel_config
    if config.distributed_executor_backend != "mp" or config.world_size == 1:
        return call()
    failure = None
    try:
        call()
    except Exception as error:
        logger.exception("a call to reshard's back end failed")
        failure = f"rank {worker.rank}: {error!r}"
    failures = [failure] if fails_on_all else of_all_ranks(failure)
    if any(failures) and worker.rank == config.world_size - 1:
        raise reshard.Error(next(filter(None, failures)))


def _staging(worker: Worker, version: int | str) -> Any:
    """For `collective_rpc`, which over HTTP takes only strings, and returns only dicts and lists intact."""
    return worker.weight_transfer_engine.progress(int(version))


def _dtype(worker: Worker) -> dict[str, str]:
    """For `collective_rpc` too."""
    return {"dtype": str(worker.model_config.dtype).removeprefix("torch.")}
