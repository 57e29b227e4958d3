"""Dropping all that a core has computed with its old weights.

A connector is taken only if its source shows that no other engine fills it, and that a reset empties it. See
`journal/outside-caches.md`.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

from vllm.distributed.ec_transfer.ec_connector.base import ECConnectorBase
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1

import reshard
from reshard._engines.allowances import refuse_outside_cache

#: vLLM's connectors that hand a request's KV cache to another server, and keep nothing for later requests.
KEEP_NOTHING = {
    "MooncakeConnector",
    "MooncakePullConnector",
    "MoRIIOConnector",
    "NixlConnector",
    "NixlPullConnector",
    "NixlPushConnector",
}
#: Those that keep a cache for their own engine alone. Other specs have tiers that no reset empties.
PRIVATE = {"OffloadingConnector", "SimpleCPUOffloadConnector"}
PRIVATE_SPEC = "CPUOffloadingSpec"
#: The same for an encoder's outputs, unless they ask other servers. A reset renames a tier on disk.
PRIVATE_FOR_ENCODERS = {"ECCPUConnector", "ECTieringConnector"}
ASKS_OTHERS = ("ec_enable_p2p", "ec_enable_nixl")


def clear_caches(core: Any) -> None:
    """This comes before a load, so that a failure leaves old caches only beside old weights."""
    connectors = list(keeping_connectors(core.scheduler.get_kv_connector()))
    for it in connectors:
        _check_kv_connector(it)
    check_encoder_connector(core.scheduler.ec_connector)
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
    return (it for it in _parts(connector) if _name_in_vllm(it) not in KEEP_NOTHING)


def hands_over(connector: Any) -> bool:
    return any(_name_in_vllm(it) in KEEP_NOTHING for it in _parts(connector))


def check_encoder_connector(connector: Any) -> None:
    if not isinstance(connector, ECConnectorBase):
        return
    kind = type(connector)
    # Before 0.36, the base class has none either.
    if getattr(kind, "reset", None) is getattr(ECConnectorBase, "reset", None):
        raise reshard.InvalidArgument(
            f"the encoder's connector {kind.__name__} has no reset, and would answer from what the old "
            "weights made of images; serve without it"
        )
    options = connector._vllm_config.ec_transfer_config.ec_connector_extra_config
    if _name_in_vllm(connector) not in PRIVATE_FOR_ENCODERS or any(map(options.get, ASKS_OTHERS)):
        refuse_outside_cache(kind.__name__, "serve without it")


def _check_kv_connector(connector: Any) -> None:
    kind, advice = type(connector), f"use OffloadingConnector with its default, {PRIVATE_SPEC}"
    if kind.reset_cache is KVConnectorBase_V1.reset_cache:
        raise reshard.InvalidArgument(
            f"the KV connector {kind.__name__} has no reset_cache, and would answer from the old weights' KV "
            f"cache; {advice}"
        )
    if _name_in_vllm(connector) not in PRIVATE:
        refuse_outside_cache(kind.__name__, advice)
        return
    spec = connector._kv_transfer_config.kv_connector_extra_config.get("spec_name", PRIVATE_SPEC)
    if spec != PRIVATE_SPEC:
        refuse_outside_cache(spec, advice)


def _parts(connector: Any) -> Iterator[Any]:
    if _name_in_vllm(connector) == "MultiConnector":
        for part in connector._connectors:
            yield from _parts(part)
    elif connector is not None:
        yield connector


def _name_in_vllm(connector: Any) -> str | None:
    """Another package's class may have the same name."""
    kind = type(connector)
    return kind.__name__ if kind.__module__.startswith("vllm.") else None
