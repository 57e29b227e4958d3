"""Dropping all that a core has computed with its old weights."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1

import reshard

#: vLLM's connectors that hand a request's KV cache to another server, and keep nothing for later requests.
KEEP_NOTHING = {
    "MooncakeConnector",
    "MooncakePullConnector",
    "MoRIIOConnector",
    "NixlConnector",
    "NixlPullConnector",
    "NixlPushConnector",
}


def clear_caches(core: Any) -> None:
    """This comes before a load, so that a failure leaves old caches only beside old weights."""
    connectors = list(keeping_connectors(core.scheduler.get_kv_connector()))
    for it in connectors:
        if type(it).reset_cache is KVConnectorBase_V1.reset_cache:
            raise reshard.InvalidArgument(
                f"the KV connector {type(it).__name__} has no reset_cache, and would answer from the old "
                "weights' KV cache; use one that has, such as OffloadingConnector or LMCacheMPConnector"
            )
    with contextlib.suppress(RuntimeError):
        # vLLM's own reset takes a connector's None for success.
        is_reset = core.reset_prefix_cache(reset_running_requests=True, reset_connector=False)
        if is_reset and all(it.reset_cache() for it in connectors):
            core.reset_encoder_cache()
            return
    raise reshard.Unavailable(
        "vLLM or its KV connector can't drop its KV cache now, as during a transfer of it, so it keeps its "
        "weights; pause it for the update"
    )


def keeping_connectors(connector: Any) -> Iterator[Any]:
    if type(connector).__name__ == "MultiConnector":
        for part in connector._connectors:
            yield from keeping_connectors(part)
    elif connector is not None and type(connector).__name__ not in KEEP_NOTHING:
        yield connector
