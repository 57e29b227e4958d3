"""What a trainer asks vLLM's workers, since the four calls that every client has return nothing."""

from __future__ import annotations

import contextlib
import math
import threading
from collections.abc import Iterator
from typing import Any

import requests
import torch
from vllm.distributed.weight_transfer.clients import HTTPVLLMWeightSyncClient, RayVLLMWeightSyncClient

import reshard
from reshard._arguments import seconds
from reshard.torch._meeting import MIN_WAIT_S


def patience(timeout: float | None) -> float | None:
    """A sync's timeout, as one for a request to vLLM. Without one, a load may take any time."""
    limit = max(seconds(timeout, math.inf), MIN_WAIT_S)
    return limit if limit < threading.TIMEOUT_MAX else None


@contextlib.contextmanager
def answered(outcome: str) -> Iterator[None]:
    """Raise reshard's `Timeout` for a request's. `outcome` says what that leaves on the server."""
    try:
        yield
    except requests.Timeout as error:
        raise reshard.Timeout(f"vLLM hasn't answered in time, and {outcome}: {error}") from error


def progress(client: object, version: int, timeout: float | None = None) -> list[dict[str, Any]]:
    """For each worker, the model that it has planned for, its version, and whether it is pulling this one.

    With a client that can't ask, the update itself waits for the rest of the pull.
    """
    return _ask(client, "reshard_staging", str(version), timeout=patience(timeout))


def served_dtype(client: object) -> torch.dtype:
    """The workers' dtype. If they differ or can't be asked, it is f32, which loses nothing."""
    names = {it["dtype"] for it in _ask(client, "reshard_dtype")}
    dtype: torch.dtype = getattr(torch, names.pop()) if len(names) == 1 else torch.float32
    return dtype


def relabel(client: object) -> None:
    """Give each replica the `weight_version` of what it has loaded, until that has stopped changing."""
    for replica in _replicas(client):
        label = None
        while label != (label := _label(progress(replica, 0))):
            if isinstance(replica, HTTPVLLMWeightSyncClient):
                replica._post("update_weight_version", {"new_version": label})
            else:
                import ray

                ray.get(replica.handles[0].update_weight_version.remote(label))


def _label(workers: list[dict[str, Any]]) -> str:
    loaded = {it["loaded"] for it in workers}
    return str(loaded.pop()) if len(loaded) == 1 and None not in loaded else "unknown"


def _replicas(client: object) -> list[Any]:
    if isinstance(client, RayVLLMWeightSyncClient):
        return [RayVLLMWeightSyncClient(handle) for handle in client.handles]
    return [client]


def _ask(client: object, method: str, *arguments: str, timeout: float | None = None) -> list[dict[str, Any]]:
    call = {"method": method, "args": list(arguments)}
    if isinstance(client, HTTPVLLMWeightSyncClient):
        limit = client.timeout if timeout is None else min(timeout, client.timeout or timeout)
        response = requests.post(f"{client.base_url}/collective_rpc", json=call, timeout=limit)
        response.raise_for_status()
        replicas = [response.json()["results"]]
    elif isinstance(client, RayVLLMWeightSyncClient):
        import ray

        try:
            replicas = ray.get([it.collective_rpc.remote(**call) for it in client.handles], timeout=timeout)
        except ray.exceptions.GetTimeoutError as error:
            raise reshard.Timeout(f"vLLM's workers haven't answered in {timeout} s") from error
    else:
        return []
    return [worker for workers in replicas for worker in workers]
