"""Has a trainer of TRL 1.21 send its weights to `vllm serve` through reshard.

trainer = reshard.trl.synced(GRPOTrainer, "policy")(model=..., args=...)
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any, TypeVar

import torch
from accelerate.utils import broadcast_object_list, is_peft_model
from trl.generation.vllm_client import VLLMClient
from vllm.distributed.weight_transfer.clients import HTTPVLLMWeightSyncClient

import reshard
from reshard.vllm._precision import Precision
from reshard.vllm._questions import patience
from reshard.vllm.trainer import ReshardTrainerInitInfo, TrainerEngine

Trainer = TypeVar("Trainer")


def synced(
    trainer: type[Trainer], model: str = "policy", *, url: str | None = None, timeout: float | None = None
) -> type[Trainer]:
    """Return a subclass of a trainer that generates with `use_vllm=True` and `vllm_mode="server"`.

    Args:
        trainer: Such as `GRPOTrainer` or `RLOOTrainer`.
        model: The name that its versions get in the store.
        url: The cluster's URL. The default is `$RESHARD_URL`.
        timeout: Seconds for each wait of a sync, such as for the server to plan its first load.
    """

    def __init__(self: Any, *arguments: Any, **keywords: Any) -> None:
        with _without_the_check_for_nccl():
            trainer.__init__(self, *arguments, **keywords)
        generation = getattr(self, "vllm_generation", None)
        if generation is None or generation.mode != "server":
            raise reshard.InvalidArgument('reshard needs a trainer with use_vllm=True and vllm_mode="server"')
        # TRL would otherwise hand a LoRA adapter to the server through a shared folder.
        generation.lora_sync = False
        generation._weight_transfer_engine = _Sender(self, model, url, timeout)

    return type(trainer.__name__, (trainer,), {"__init__": __init__})


class _Sender:
    """What TRL calls in place of vLLM's NCCL engine. TRL resets the server's caches afterwards."""

    def __init__(self, trainer: Any, model: str, url: str | None, timeout: float | None) -> None:
        self._trainer, self._generation = trainer, trainer.vllm_generation
        self._init = ReshardTrainerInitInfo(model, url, timeout, rank=trainer.accelerator.process_index)
        self._engine: TrainerEngine | None = None
        client = self._generation.vllm_client if self._init.is_sender else None
        ((self._url, server),) = broadcast_object_list(
            [client and (client.base_url, client.get_server_info())]
        )
        if (server["weight_transfer_config"] or {}).get("backend") != "reshard":
            raise reshard.InvalidArgument(
                f"""start {self._url} with --weight-transfer-config '{{"backend": "reshard"}}'"""
            )
        if server["model_config"]["quantization"] is not None:
            raise reshard.InvalidArgument(
                f"the server at {self._url} has a quantised model, which can't load the trainer's weights"
            )
        self._dtype: torch.dtype = getattr(torch, server["model_config"]["dtype"].removeprefix("torch."))

    def send_weights(self) -> None:
        # The model is wrapped and sharded only once training has begun.
        if self._engine is None:
            self._engine = self._connect()
        self._engine.send_weights(self._trainer.state.global_step)

    def _connect(self) -> TrainerEngine:
        generation = self._generation
        source, backend = generation.model, generation._dist
        precision = Precision(source, self._dtype)
        if backend.is_zero3 or backend.fsdp_version == 1 or getattr(source, "is_quantized", False):
            # No rank has plain boxes of these, so TRL gathers or dequantises each tensor in turn.
            source = lambda: precision.cast(generation._iter_named_params())  # noqa: E731
        else:
            # transformers' own `add_adapter` leaves the model unwrapped.
            has_lora = is_peft_model(source) or getattr(source, "_hf_peft_config_loaded", False)
            options = {"merge_lora": has_lora, "store_as": precision.store_as()}
            self._init.publisher = {"names": "checkpoint", **options}
        client = HTTPVLLMWeightSyncClient(self._url, timeout=patience(self._init.timeout))
        return TrainerEngine(self._init, client, source)


@contextlib.contextmanager
def _without_the_check_for_nccl() -> Iterator[None]:
    """A trainer's constructor refuses any device but CUDA's, for NCCL's sake. `_Sender` checks the server."""
    check = VLLMClient._check_weight_transfer
    VLLMClient._check_weight_transfer = lambda client, device: device
    try:
        yield
    finally:
        VLLMClient._check_weight_transfer = check
