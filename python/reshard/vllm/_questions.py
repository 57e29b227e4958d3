"""What a trainer asks vLLM's workers, since the four calls that every client has return nothing."""

from __future__ import annotations

import contextlib
import math
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from typing import Any

import requests
import torch
from vllm.distributed.weight_transfer.clients import HTTPVLLMWeightSyncClient, RayVLLMWeightSyncClient

import reshard
from reshard._arguments import seconds
from reshard._torch.quantising.scheme import IN_POWERS_OF_TWO
from reshard._torch.ranks.meeting import MIN_WAIT_S

from ._signing import several_replicas, signed

#: A balancer that picks one of two replicas at random hides the other from this many once in 65,536 times.
PROBES = 16


def patience(timeout: float | None) -> float | None:
    """A sync's timeout, as one for a request to vLLM. Without one, a load may take any time."""
    limit = max(seconds(timeout, math.inf), MIN_WAIT_S)
    return limit if limit < threading.TIMEOUT_MAX else None


@contextlib.contextmanager
def answered(outcome: str) -> Iterator[None]:
    """Raise reshard's `Timeout` and `Denied` for a request's, and add the server's reason to a refusal.

    `outcome` says what a timeout leaves on the server.
    """
    try:
        yield
    except requests.Timeout as error:
        raise reshard.Timeout(f"vLLM hasn't answered in time, and {outcome}: {error}") from error
    except requests.HTTPError as error:
        if error.response is not None:
            if error.response.status_code == HTTPStatus.FORBIDDEN:
                raise reshard.Denied(f"vLLM refuses this trainer: {error.response.text}") from error
            error.args = (f"{error}: {error.response.text}",)
        raise


def progress(client: object, version: int, timeout: float | None = None) -> list[dict[str, Any]]:
    """For each worker: its engine, the model it has planned for, its version, and whether it pulls this one.

    With a client that can't ask, the update itself waits for the rest of the pull.
    """
    return _ask(client, "reshard_staging", str(version), timeout=patience(timeout))


def served_dtype(client: object) -> torch.dtype:
    """The workers' dtype. If they differ or can't be asked, it is f32, which loses nothing."""
    names = {it["dtype"] for it in _ask(client, "reshard_dtype")}
    dtype: torch.dtype = getattr(torch, names.pop()) if len(names) == 1 else torch.float32
    return dtype


@answered("keeps its weights")
def served_format(client: object, timeout: float | None) -> dict[str, Any]:
    """It has the "quantize" for the workers, or the "refusal" of a format that reshard can't make.

    It is empty if they take plain weights, or can't be asked.
    """
    # verl's client has the handles of vLLM's for Ray.
    if isinstance(handles := getattr(client, "server_handles", None), list):
        client = RayVLLMWeightSyncClient(handles)
    answers = _ask(client, "reshard_format", timeout=patience(timeout)) or [{}]
    if len({it.get("config") for it in answers}) > 1:
        raise reshard.InvalidArgument(
            "the client's replicas are quantised in different ways; publish a model for each format"
        )
    # A worker that has no checkpoint on its host lists fewer plain layers.
    fullest = max(answers, key=lambda it: len(str(it)))
    # Powers of two suit the replicas on other GPUs too.
    if any(IN_POWERS_OF_TWO.items() <= it.get("quantize", {}).items() for it in answers):
        return fullest | {"quantize": fullest["quantize"] | IN_POWERS_OF_TWO}
    return fullest


def engines_of(workers: list[dict[str, Any]]) -> frozenset[str]:
    """The engines that have given these answers."""
    if not all("engine" in it for it in workers):
        raise reshard.InvalidArgument(
            "vLLM runs an older reshard than the trainer; upgrade it, and restart it"
        )
    return frozenset(it["engine"] for it in workers)


def check_one_replica(client: object, workers: list[dict[str, Any]], timeout: float | None) -> None:
    """Refuse an address unless all of several requests reach the engines of these workers.

    The requests go at once and on their own connections, so that a balancer has cause to spread them.
    """
    if not isinstance(client, HTTPVLLMWeightSyncClient):
        return
    engines = engines_of(workers)
    with ThreadPoolExecutor(PROBES, "reshard-probe") as pool:
        probes = [
            pool.submit(_ask, client, "reshard_engine", timeout=patience(timeout)) for _ in range(PROBES)
        ]
    if any(engines_of(it.result()) != engines for it in probes):
        raise several_replicas(client.base_url)


def _ask(client: object, method: str, *arguments: str, timeout: float | None = None) -> list[dict[str, Any]]:
    call = {"method": method, "args": list(arguments)}
    if isinstance(client, HTTPVLLMWeightSyncClient):
        limit = client.timeout if timeout is None else min(timeout, client.timeout or timeout)

        def post(body: dict[str, Any]) -> Any:
            response = requests.post(f"{client.base_url}/collective_rpc", json=body, timeout=limit)
            response.raise_for_status()
            return response.json()["results"]

        replicas = [signed(client, "/collective_rpc", call, post)]
    elif isinstance(client, RayVLLMWeightSyncClient):
        import ray

        try:
            replicas = ray.get([it.collective_rpc.remote(**call) for it in client.handles], timeout=timeout)
        except ray.exceptions.GetTimeoutError as error:
            raise reshard.Timeout(f"vLLM's workers haven't answered in {timeout} s") from error
    else:
        return []
    return [worker for workers in replicas for worker in workers]
