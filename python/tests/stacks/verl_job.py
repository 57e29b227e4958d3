"""verl's own actor workers, vLLM replica and manager of checkpoint engines, on Ray. It prints JSON.

Usage: python -m stacks.verl_job CHECKPOINT [OVERRIDE...], in a network namespace that has only loopback,
since Ray asks the addresses at which clouds keep their metadata.
"""

import asyncio
import contextlib
import json
import os
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import hydra
import ray
import torch
from conftest import running
from transformers import AutoModelForCausalLM
from verl.checkpoint_engine import CheckpointEngineManager
from verl.single_controller.ray import RayClassWithInitArgs, RayResourcePool, RayWorkerGroup
from verl.utils.config import omega_conf_to_dataclass
from verl.workers.engine_workers import ActorRolloutRefWorker
from verl.workers.rollout.llm_server import FullyAsyncLLMServerClient
from verl.workers.rollout.replica import get_rollout_replica_class

import reshard

from . import safe_setenv
from .models import nudge

PROMPT = [5, 17, 400, 23, 999]
RANKS = 2
SAMPLES = 20
FUSED = {"qkv_proj": ["q_proj", "k_proj", "v_proj"], "gate_up_proj": ["gate_proj", "up_proj"]}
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


def in_rollouts_section(lines: list[str]) -> list[str]:
    return ["+" * it.startswith("+") + "actor_rollout_ref." + it.lstrip("+") for it in lines]


def configure(checkpoint: str, overrides: list[str]):
    lines = in_rollouts_section([*SETTINGS.split(), f"model.path={checkpoint}"])
    with hydra.initialize_config_module("verl.trainer.config", version_base=None):
        return hydra.compose("ppo_trainer", lines + overrides).actor_rollout_ref


def train(worker, seed: int) -> None:
    torch.manual_seed(seed)
    nudge(worker.actor.engine.module, share=1.0, by=0.03)


def use_verls_export(worker) -> None:
    """From now on send as for FSDP1, which verl can't start on a CPU."""
    worker.checkpoint_engine._shutdown_trainer_engine()
    mock.patch("reshard.verl.engine._has_plain_shards", return_value=False).start()


def predict(worker) -> list[float]:
    with torch.no_grad():
        module = worker.actor.engine.module
        logits = module(torch.tensor([PROMPT])).logits[0, -1]
        # The root of an FSDP2 model stays gathered until a backward pass, and this has none.
        module.reshard()
    return logits.float().log_softmax(0).tolist()


def trained_weights(worker) -> dict[str, torch.Tensor]:
    """Whole tensors under a checkpoint's names, with any adapter merged. No code here is reshard's."""
    module = worker.actor.engine.module
    state = {
        name.removeprefix("base_model.model."): it.full_tensor() if hasattr(it, "full_tensor") else it
        for name, it in module.state_dict().items()
    }
    weights = {name.replace(".base_layer", ""): it for name, it in state.items() if ".lora_" not in name}
    for layer in [name.partition(".lora_A")[0] for name in state if ".lora_A" in name]:
        config = module.peft_config["default"]
        change = state[f"{layer}.lora_B.default.weight"] @ state[f"{layer}.lora_A.default.weight"]
        weights[f"{layer}.weight"] = weights[f"{layer}.weight"] + change * config.lora_alpha / config.r
    return weights


def save_served_weights(worker, path: str) -> None:
    torch.save({name: it.data for name, it in worker.get_model().named_parameters()}, path)


def roundings_apart(served: dict[str, torch.Tensor], trained: dict[str, torch.Tensor]) -> float:
    """The largest difference from the trainer's weights in bf16, counted in that dtype's steps."""
    worst = 0.0
    for name, found in served.items():
        fused = name.split(".")[-2]
        parts = [trained[name.replace(fused, it)] for it in FUSED.get(fused, [fused])]
        wanted = torch.cat(parts).bfloat16().float()
        step = 2 ** (wanted.abs().clamp(min=1e-4).log2().floor() - 7)
        worst = max(worst, ((found.float() - wanted).abs() / step).nan_to_num(nan=torch.inf).max().item())
    return worst


def on_all(workers: RayWorkerGroup, function, *arguments) -> list:
    return ray.get([it.__ray_call__.remote(function, *arguments) for it in workers.workers])


async def start(config) -> tuple[RayWorkerGroup, object, CheckpointEngineManager]:
    worker = RayClassWithInitArgs(ray.remote(ActorRolloutRefWorker), config=config, role="actor")
    workers = RayWorkerGroup(RayResourcePool([RANKS], max_colocate_count=1), worker, device_name="cpu")
    replica = get_rollout_replica_class("vllm")(0, config.rollout, config.model, gpus_per_node=1)
    await asyncio.gather(asyncio.to_thread(workers.init_model), replica.init_standalone())
    engine = omega_conf_to_dataclass(config.rollout.checkpoint_engine)
    return workers, replica, CheckpointEngineManager(engine, workers, [replica])


def crawl_until_the_next_load(worker) -> None:
    engine = worker.weight_transfer_engine
    label = engine.label
    worker.get_model().register_forward_pre_hook(lambda *_: time.sleep(0.5 * (engine.label == label)))


def has_made_tokens(server) -> bool:
    requests = list(server.engine.output_processor.request_states.values())
    return any(it.detokenizer.num_output_tokens() >= 4 for it in requests)


async def begin_a_rollout(config, server) -> asyncio.Task:
    """One of verl's client for partial rollouts, which has tokens from before the next load and after."""
    client = FullyAsyncLLMServerClient(SimpleNamespace(actor_rollout_ref=config), mock.Mock())
    client._acquire_server, client._release_server = mock.AsyncMock(return_value=("it", server)), mock.Mock()
    await server.collective_rpc.remote(crawl_until_the_next_load)
    options = {"max_tokens": 300, "ignore_eos": True, "temperature": 1.0, "top_k": -1, "logprobs": True}
    rollout = asyncio.create_task(client.generate("it", prompt_ids=PROMPT, sampling_params=options))
    while not (rollout.done() or await server.__ray_call__.remote(has_made_tokens)):
        await asyncio.sleep(0.05)
    return rollout


def makers(output, checkpoint: str, steps: list[dict[str, torch.Tensor]]) -> list[int]:
    """The steps whose weights best explain the first and the last token, given at most one change."""
    model, errors = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32), []
    for weights in steps:
        model.load_state_dict(weights)
        logits = model(torch.tensor([PROMPT + output.token_ids])).logits[0, len(PROMPT) - 1 : -1]
        expected = logits.log_softmax(1)[range(len(logits)), output.token_ids]
        errors.append((expected - torch.tensor(output.log_probs)).abs())
    old, new = errors
    change = min(range(len(old) + 1), key=lambda at: old[:at].sum() + new[at:].sum())
    return [int(change == 0), int(change < len(old))]


async def main(config) -> list[dict]:
    workers, replica, manager = await start(config)
    seen, history = [], []

    async def errors(expected: list[float]) -> list[float]:
        """For each token that the server samples, the error in the logarithm of its probability."""
        options = {"max_tokens": 1, "temperature": 1.0, "top_k": -1, "logprobs": True}
        generate = replica.server_handle.generate.remote
        outputs = [await generate(PROMPT, dict(options), str(it)) for it in range(SAMPLES)]
        sampled = {it.token_ids[0]: it.log_probs[0] for it in outputs}
        return [abs(expected[token] - found) for token, found in sampled.items()]

    # verl syncs at step 0, and again after it has resumed from an older step.
    for turn, step in enumerate((0, 1, 2, 1, 2, 3)):
        if turn == 4:
            on_all(workers, use_verls_export)
        if turn:
            on_all(workers, train, turn)
        expected = on_all(workers, predict)[0]
        before = statistics.mean(await errors(expected))
        # verl aborts a request during a sync, unless the replica follows.
        long = {"max_tokens": 60, "ignore_eos": True}
        rollout = await begin_a_rollout(config, replica.server_handle) if turn == 1 else None
        during = replica.server_handle.generate.remote(PROMPT, long, f"during-{turn}")
        metrics = await manager.update_weights(step)
        await manager.wait_for_weight_update()
        with reshard.connect() as store:
            is_saved = store.info(store.models()[0]).saved
        after = await replica.server_handle.generate.remote(PROMPT, {"max_tokens": 1}, f"after-{turn}")
        labels = {"label": after.extra_fields["global_steps"], "tokens": len((await during).token_ids)}
        with reshard.connect() as store:
            info = store.info(store.models()[0], metrics["checkpoint_engine/version"])
            dtypes = sorted({it.dtype for it in info.tensors.values() if len(it.shape) > 1})
            models = store.models()
        apart = {"before": before, "after": statistics.mean(await errors(expected))}
        with tempfile.NamedTemporaryFile() as file:
            await replica.server_handle.collective_rpc.remote(save_served_weights, args=(file.name,))
            trained = on_all(workers, trained_weights)[0]
            apart["roundings"] = roundings_apart(torch.load(file.name), trained)
        history.append(trained)
        if rollout is not None:
            named = [(await rollout).extra_fields[f"{it}_global_steps"] for it in ("min", "max")]
            labels["spanning"] = {
                "named": named,
                "computed": makers(await rollout, config.model.path, history),
            }
        seen.append(
            {"step": info.step, "saved": is_saved, "models": models, "dtypes": dtypes, **labels, **apart}
        )
    return seen


@contextlib.contextmanager
def ray_running() -> Iterator[None]:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "Ray needs a network namespace of its own"
    # Ray keeps a token in the home folder. vLLM needs its setting to run `save_served_weights` in a worker.
    with (
        tempfile.TemporaryDirectory(prefix="ray-") as folder,
        mock.patch.dict(os.environ, HOME=folder, VLLM_ALLOW_INSECURE_SERIALIZATION="1"),
    ):
        safe_setenv.preload(folder)
        sizes = {"num_cpus": 16, "num_gpus": RANKS + 1, "object_store_memory": 10**8}
        ray.init(**sizes, include_dashboard=False, _node_ip_address="127.0.0.1", _temp_dir=folder)
        try:
            yield
        except ray.exceptions.ActorDiedError:
            # Ray passes on a worker's output too late for one that crashes.
            for log in Path(folder).glob("session_latest/logs/worker-*.err"):
                print(f"--- The end of {log.name}", *log.read_text().splitlines()[-30:], sep="\n")
            raise
        finally:
            ray.shutdown()


if __name__ == "__main__":
    with running(), ray_running():
        result = asyncio.run(main(configure(sys.argv[1], sys.argv[2:])))
    print("seen", json.dumps(result))
