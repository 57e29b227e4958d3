"""verl's own actor workers, vLLM replica and manager of checkpoint engines, on Ray. It prints JSON.

Usage: python -m stacks.verl_job CHECKPOINT [OVERRIDE...], in a network namespace that has only loopback,
since Ray asks the addresses at which clouds keep their metadata.
"""

import asyncio
import contextlib
import json
import os
import socket
import sys
import tempfile
from collections.abc import Iterator
from unittest import mock

import hydra
import ray
import torch
from conftest import running
from verl.checkpoint_engine import CheckpointEngineManager
from verl.single_controller.ray import RayClassWithInitArgs, RayResourcePool, RayWorkerGroup
from verl.utils.config import omega_conf_to_dataclass
from verl.workers.engine_workers import ActorRolloutRefWorker
from verl.workers.rollout.replica import get_rollout_replica_class

import reshard

from .models import nudge

PROMPT = [5, 17, 400, 23, 999]
RANKS = 2
THE_LINE = "actor_rollout_ref.rollout.checkpoint_engine.backend=reshard"
#: A small job on CPUs. None of this is about reshard.
SETTINGS = """
    model.use_remove_padding=false model.use_fused_kernels=false
    +model.override_config.attn_implementation=eager
    actor.strategy=fsdp2 actor.fsdp_config.strategy=fsdp2 actor.use_torch_compile=false
    actor.ppo_micro_batch_size_per_gpu=1
    rollout.name=vllm rollout.tensor_model_parallel_size=1 rollout.enforce_eager=true
    rollout.max_model_len=512 rollout.prompt_length=64 rollout.response_length=64
    rollout.free_cache_engine=false +rollout.enable_sleep_mode=false
    rollout.max_num_seqs=4 rollout.max_num_batched_tokens=512
    +rollout.engine_kwargs.vllm.kv_cache_memory_bytes=100000000
"""


def configure(checkpoint: str, overrides: list[str]):
    lines = [*SETTINGS.split(), f"model.path={checkpoint}"]
    lines = ["+" * it.startswith("+") + "actor_rollout_ref." + it.lstrip("+") for it in lines]
    with hydra.initialize_config_module("verl.trainer.config", version_base=None):
        return hydra.compose("ppo_trainer", lines + overrides).actor_rollout_ref


def train(worker, seed: int) -> None:
    torch.manual_seed(seed)
    nudge(worker.actor.engine.module, share=1.0, by=0.03)


def use_verls_export(worker) -> None:
    """From now on send as for Megatron or FSDP1, neither of which verl can start on a CPU."""
    worker.checkpoint_engine._shutdown_trainer_engine()
    mock.patch("reshard.verl.engine._has_plain_shards", return_value=False).start()


def predict(worker) -> list[float]:
    with torch.no_grad():
        module = worker.actor.engine.module
        logits = module(torch.tensor([PROMPT])).logits[0, -1]
        # The root of an FSDP2 model stays gathered until a backward pass, and this has none.
        module.reshard()
    return logits.float().log_softmax(0).tolist()


def on_all(workers: RayWorkerGroup, function, *arguments) -> list:
    return ray.get([it.__ray_call__.remote(function, *arguments) for it in workers.workers])


async def start(config) -> tuple[RayWorkerGroup, object, CheckpointEngineManager]:
    worker = RayClassWithInitArgs(ray.remote(ActorRolloutRefWorker), config=config, role="actor")
    workers = RayWorkerGroup(RayResourcePool([RANKS], max_colocate_count=1), worker, device_name="cpu")
    replica = get_rollout_replica_class("vllm")(0, config.rollout, config.model, gpus_per_node=1)
    await asyncio.gather(asyncio.to_thread(workers.init_model), replica.init_standalone())
    engine = omega_conf_to_dataclass(config.rollout.checkpoint_engine)
    return workers, replica, CheckpointEngineManager(engine, workers, [replica])


async def main(config) -> list[dict]:
    workers, replica, manager = await start(config)
    seen = []

    async def error(expected: list[float]) -> float:
        options = {"max_tokens": 1, "temperature": 1.0, "top_k": -1, "logprobs": True}
        outputs = [
            await replica.server_handle.generate.remote(PROMPT, dict(options), str(it)) for it in range(5)
        ]
        return max(abs(expected[it.token_ids[0]] - it.log_probs[0]) for it in outputs)

    # verl syncs at step 0, and again after it has resumed from an older step.
    for turn, step in enumerate((0, 1, 2, 1, 2, 3)):
        if turn == 4:
            on_all(workers, use_verls_export)
        if turn:
            on_all(workers, train, turn)
        expected = on_all(workers, predict)[0]
        before = await error(expected)
        metrics = await manager.update_weights(step)
        with reshard.connect() as store:
            info = store.info(store.models()[0], metrics["checkpoint_engine/version"])
            dtypes = sorted({it.dtype for it in info.tensors.values() if len(it.shape) > 1})
            models = store.models()
        errors = {"before": before, "after": await error(expected)}
        seen.append({"step": info.step, "models": models, "dtypes": dtypes, **errors})
    return seen


@contextlib.contextmanager
def ray_running() -> Iterator[None]:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "Ray needs a network namespace of its own"
    # Ray keeps a token in the home folder.
    with tempfile.TemporaryDirectory(prefix="ray-") as folder, mock.patch.dict(os.environ, HOME=folder):
        sizes = {"num_cpus": 16, "num_gpus": RANKS + 1, "object_store_memory": 10**8}
        ray.init(**sizes, include_dashboard=False, _node_ip_address="127.0.0.1", _temp_dir=folder)
        try:
            yield
        finally:
            ray.shutdown()


if __name__ == "__main__":
    with running(), ray_running():
        result = asyncio.run(main(configure(sys.argv[1], sys.argv[2:])))
    print("seen", json.dumps(result))
