"""Sends a verl trainer's weights straight to the workers of its vLLM servers. Importing this registers it."""

from __future__ import annotations

import functools
import time
from collections.abc import Collection
from typing import TYPE_CHECKING, Any

import torch
import torch.distributed as dist
from verl.checkpoint_engine.base import CheckpointEngineRegistry
from verl.checkpoint_engine.vllm_weight_transfer import (
    VLLM_NATIVE_BACKENDS,
    VLLMWeightTransferCheckpointEngine,
    _iter_engine_params,
)

import reshard
from reshard._arguments import flag
from reshard._following import Running, running_of

from . import _fleet, _megatron, _saving

if TYPE_CHECKING:
    from reshard.vllm._publishing import Kept, Publishing


class CheckpointEngine(VLLMWeightTransferCheckpointEngine):
    """Without `follow`, verl stops its servers' requests for each sync, and then resets their caches.

    Args:
        model: The name that its versions get in the store.
        url: The cluster's URL, for the trainer. The default is `$RESHARD_URL`.
        timeout: Seconds for each wait of a sync.
        follow: Only publish, and have each replica follow by itself while it generates.
        max_behind: With `follow`, training waits for a replica that has missed more versions than this.
        max_paused: With `follow`, how many replicas may pause at once.
        running: With `follow`, whether running requests "recompute" their KV cache, "keep" it, or "finish".
        frozen: The modules that the trainer may lack, as a `Publisher` takes them.
        allow_nonfinite: Publish a step that has a NaN or a new infinity too, as a `Publisher` does with it.
    """

    vllm_backend = "reshard"

    def __init__(
        self,
        bucket_size: int,
        model: str = "policy",
        url: str | None = None,
        timeout: float | None = None,
        follow: bool = False,
        max_behind: int | None = None,
        max_paused: int | None = None,
        running: Running | None = None,
        frozen: Collection[str] = (),
        allow_nonfinite: bool = False,
        **options: Any,
    ) -> None:
        super().__init__(bucket_size, **options)
        if self.trainer_kwargs:
            raise reshard.InvalidArgument(
                f"engine_kwargs.reshard has no setting {min(self.trainer_kwargs)!r}"
            )
        if not follow and (max_behind, max_paused, running) != (None, None, None):
            raise reshard.InvalidArgument(
                "max_behind, max_paused and running need engine_kwargs.reshard.follow=true"
            )
        if running is not None:
            running_of(running)
        self._settings, self._follow = (model, url, timeout), follow
        self._options = {"frozen": frozen, "allow_nonfinite": flag("allow_nonfinite", allow_nonfinite)}
        self._is_dtype_given = "rollout_dtype" in options
        #: What has published the last sync, and its step.
        self._last: tuple[Publishing, int | None] | None = None

    def configure_targets(self, server_handles: list[Any], replica_world_sizes: list[int]) -> None:
        if self._follow and self._client is not None:
            # They are only asked for their format. verl would disconnect all the earlier ones.
            self._client.server_handles = server_handles
        else:
            super().configure_targets(server_handles, replica_world_sizes)

    async def send_weights(self, engine: Any, global_steps: int | None = None) -> dict[str, float] | None:
        start = time.perf_counter()
        version = (sender := self._ensure_trainer_engine(engine)).send_weights(global_steps)
        self._last = sender._publishing, global_steps
        seconds = time.perf_counter() - start
        metrics = {"checkpoint_engine/sync_time_s": seconds, "checkpoint_engine/version": version}
        return metrics if self.is_master else None

    def lost_sync(self) -> dict[str, int | None] | None:
        """Wait until the last sync's version is saved. If it is lost, return that sync's keywords."""
        if self._last is None or self._last[0].wait_until_saved():
            return None
        return {"global_steps": self._last[1]}

    def _ensure_trainer_engine(self, engine: Any) -> Any:
        # verl also runs without vLLM, and imports this module then too.
        from reshard.vllm._precision import Precision
        from reshard.vllm.trainer import ReshardTrainerInitInfo, TrainerEngine

        if self._trainer_engine is None:  # type: ignore[has-type]
            init = ReshardTrainerInitInfo(
                *self._settings, rank=dist.get_rank() if dist.is_initialized() else 0
            )
            chunks = engine.module if isinstance(engine.module, list) else [engine.module]
            precision = Precision(torch.nn.ModuleList(chunks), self._served_dtype())
            if _has_plain_shards(engine):
                source = engine.module
                options = {"merge_lora": hasattr(source, "peft_config"), "store_as": precision.store_as()}
                init.publisher = {"names": "checkpoint", **options}
            elif shards := _megatron.shards_of(engine, self._settings[2], quantises=_quantises(engine)):
                source, init.publisher = shards, {"store_as": precision.store_by_name()}
            else:

                def source() -> Any:
                    _megatron.finish_gathers(engine)
                    exported = _iter_engine_params(engine, layered_summon=self.layered_summon)
                    # A quantiser's scales are f32 matrices, and must stay so.
                    return exported if _quantises(engine) else precision.cast(exported)

            init.publisher |= self._options
            kind = _fleet.Sender if self._follow else TrainerEngine
            self._trainer_engine = kind(init, self._client, source, self._kept)
        return self._trainer_engine

    @functools.cached_property
    def _kept(self) -> Kept:
        """verl drops its trainer's engine when the replicas change, and with `rebuild_group` in each sync."""
        from reshard.vllm._publishing import Kept

        return Kept()

    def _served_dtype(self) -> torch.dtype:
        """verl doesn't pass `rollout.dtype` on to a checkpoint engine, so rank 0 asks the replicas."""
        from vllm.distributed.weight_transfer.clients import RayVLLMWeightSyncClient

        from reshard._torch.ranks.team import Team
        from reshard.vllm._questions import served_dtype

        dtype: torch.dtype = self.rollout_dtype
        if self._is_dtype_given:
            return dtype
        team = Team(dist.group.WORLD if dist.is_initialized() else None)
        handles = getattr(self._client, "server_handles", None)
        client = self._client if handles is None else RayVLLMWeightSyncClient(handles)
        team.outwait_saves()
        call = team.call("question for the replicas' dtype", self._settings[2])
        return call.agree(lambda: dtype if team.rank else served_dtype(client))[0]


def _has_plain_shards(engine: Any) -> bool:
    """Whether the model is one of transformers' under FSDP2."""
    # verl's own export refuses a LoRA that the servers expect as an adapter.
    is_adapter = hasattr(engine.module, "peft_config") and not engine.model_config.lora.get("merge", False)
    return bool(engine.engine_config.strategy == "fsdp2") and not is_adapter and not _quantises(engine)


def _quantises(engine: Any) -> bool:
    return getattr(engine, "_rollout_weight_quantizer", None) is not None


# The second has verl start its vLLM servers with our back end.
CheckpointEngineRegistry.register("reshard")(CheckpointEngine)
VLLM_NATIVE_BACKENDS["reshard"] = "reshard"
_fleet.extend_manager()
_saving.extend_manager()
