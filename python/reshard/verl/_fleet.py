"""verl's replicas as a fleet: the trainer only publishes, and each server's process runs its own follower."""

from __future__ import annotations

import asyncio
import functools
from collections import deque
from typing import Any

from verl.checkpoint_engine.base import CheckpointEngineManager

import reshard
from reshard._arguments import TRANSFER_TIMEOUT, Deadline, natural
from reshard.serving import Update

POLL_S = 0.02
MAX_BEHIND = 3


class Sender:
    """Takes the place of vLLM's engine for trainers, in each of the actor's ranks."""

    def __init__(self, init: Any, client: object, source: Any, kept: Any) -> None:
        from reshard.vllm._publishing import Publishing

        self._publishing = publishing = Publishing(init, source, client, kept)
        self.send_weights, self.shutdown = publishing.commit, publishing.close


@functools.cache
def extend_manager() -> None:
    """verl's trainers make their managers themselves, so a subclass won't do."""
    theirs = CheckpointEngineManager._update_weights_vllm_native

    @functools.wraps(theirs)
    async def ours(manager: Any, global_steps: int | None = None) -> Any:
        settings = manager.config.engine_kwargs.get("reshard", {}) if manager.backend == "reshard" else {}
        if not settings.get("follow"):
            return await theirs(manager, global_steps)
        # `wait_for_weight_update` waits for this ticket.
        manager._update_ticket = manager._update_ticket or _Fleet(manager, dict(settings))
        return await manager._update_ticket.publish(global_steps)

    CheckpointEngineManager._update_weights_vllm_native = ours


class _Fleet:
    """The driver's side. verl's router ignores readiness, so training waits until all replicas are ready."""

    def __init__(self, manager: Any, settings: dict[str, Any]) -> None:
        self._manager, self._settings = manager, settings
        self._version: int | None = None
        limit = settings.get("max_behind")
        settings["max_behind"] = MAX_BEHIND if limit is None else natural("max_behind", limit)
        #: The last versions, of which each replica must have one. One that is cut off can't count its lag.
        self._fresh: deque[int] = deque(maxlen=settings["max_behind"] + 1)

    async def publish(self, step: int | None) -> Any:
        manager, actor = self._manager, self._manager.actor_wg
        if any(it.config.external_kv_cache_invalidation == "salt" for it in manager.replicas):
            raise reshard.InvalidArgument(
                "with follow=true a request spans versions, so external_kv_cache_invalidation must be reset"
            )
        servers, sizes, _ = manager._collect_vllm_targets()
        ranks = actor.world_size
        targets = {"server_handles": [servers] * ranks, "replica_world_sizes": [sizes] * ranks}
        await asyncio.gather(*actor.execute_checkpoint_engine(["configure_targets"] * ranks, **targets))
        results = await asyncio.gather(*actor.update_weights(global_steps=step, mode=manager.backend))
        metrics = manager._merge_sync_metrics(results)
        self._version = metrics["checkpoint_engine/version"]
        self._fresh.append(metrics["checkpoint_engine/version"])
        await self._wait(self._fresh[0])
        return metrics

    async def wait_committed(self) -> None:
        if self._version is not None:
            await self._wait(self._version)

    async def _wait(self, at_least: int) -> None:
        deadline = Deadline(self._settings.get("timeout"), TRANSFER_TIMEOUT)

        async def wait_for(server: Any) -> None:
            while obstacle := await server.__ray_call__.remote(
                _obstacle, self._settings, self._version, at_least
            ):
                if not deadline.left():
                    raise reshard.Timeout(
                        f"a replica hasn't caught up with version {self._version}: {obstacle}"
                    )
                await asyncio.sleep(POLL_S)

        await asyncio.gather(*map(wait_for, self._manager._collect_vllm_targets()[0]))


def _obstacle(server: Any, settings: dict[str, Any], newest: int, at_least: int) -> str | None:
    """In a server's process: have it follow, and say why it isn't yet ready with such a version."""
    if not hasattr(server, "_reshard"):
        server._reshard = _Followed(server, settings, newest)
    status = server._reshard.follower.status()
    if status.ready and status.version >= max(at_least, server._reshard.first_version):
        return None
    return status.error or f"it has version {status.version}"


class _Followed:
    """A server's follower. It labels each answer with the steps of the weights that made it."""

    def __init__(self, server: Any, settings: dict[str, Any], first_version: int) -> None:
        from reshard.vllm._serving import BEFORE_LOAD

        #: Anything older may be an earlier job's.
        self.first_version = first_version
        self._server, self._postprocess = server, server._postprocess_output
        self._steps: dict[str, int | None] = {}
        host, port = server.get_server_address()
        url = f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"
        names = "max_behind", "max_paused", "running", "timeout"
        options = {it: settings[it] for it in names if settings.get(it) is not None}
        self.follower = reshard.connect().follow(settings.get("model", "policy"), url, **options)
        BEFORE_LOAD.append(self._note)
        server._postprocess_output = self._label

    def _note(self, update: Update) -> None:
        self._steps[str(update.version)] = self._server.global_steps = update.step

    def _label(self, output: Any, result: Any, sampling: Any) -> Any:
        spans = result.outputs[0].weight_versions if result.outputs else None
        if steps := [self._steps.get(it.version) for it in spans or ()]:
            first, last = steps[0], steps[-1]
            # verl's client for partial rollouts reads only `global_steps`, which must not hide staleness.
            output.extra_fields.update(global_steps=first, min_global_steps=first, max_global_steps=last)
        return self._postprocess(output, result, sampling)
