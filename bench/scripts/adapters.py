"""Sync time of each kind of source, beside `reshard.torch` on the same tensors and the framework's own way.

Eight ranks hold a random bf16 Qwen3-MoE, and rank 0 also has the worker, a whole transformers model. A sync
runs from a barrier until the worker has the weights, which are then checked. The ways take turns, and 2% of
the weights change before each. It prints the median seconds of each way as JSON, after two rounds of
warming up.
"""

import argparse
import itertools
import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import peft
import torch
import torch.distributed as dist
import transformers
from local_cluster import local_cluster

import reshard
from reshard.torch import Publisher, Subscriber

# The tests know how to start ranks.
sys.path.insert(0, str(Path(__file__).parents[2] / "python/tests"))
from torch_sync.families import under_fsdp
from torch_sync.ranks import Ranks

WARM_UPS = 2
CHANGED_EVERY = 50
CONFIG = transformers.Qwen3MoeConfig(
    vocab_size=8192,
    hidden_size=512,
    head_dim=64,
    num_hidden_layers=12,
    num_attention_heads=8,
    num_key_value_heads=2,
    num_experts=32,
    num_experts_per_tok=2,
    moe_intermediate_size=256,
)
Sync = Callable[[], None]


def new_model() -> torch.nn.Module:
    torch.manual_seed(0)
    return transformers.AutoModelForCausalLM.from_config(CONFIG, dtype=torch.bfloat16)


def through_reshard(store: reshard.Store, name: str, source, target, read: dict, **options) -> Sync:
    publisher, steps = Publisher(store, name, source, **options), itertools.count()
    subscriber = Subscriber(store, name, target, **read) if dist.get_rank() == 0 else None

    def sync() -> None:
        version = publisher.publish(step=next(steps)).wait()
        if subscriber:
            subscriber.fetch(version)

    return sync


def race(ways: dict[str, Sync], step: Callable[[], None], check: Callable[[str], None], rounds: int) -> dict:
    seconds: dict[str, list[float]] = {name: [] for name in ways}
    for _ in range(WARM_UPS + rounds):
        step()
        for name, sync in ways.items():
            dist.barrier()
            start = time.monotonic()
            sync()
            dist.barrier()
            seconds[name].append(time.monotonic() - start)
            check(name)
    return {name: round(statistics.median(times[WARM_UPS:]), 3) for name, times in seconds.items()}


@torch.no_grad()
def nudge(parameters) -> None:
    for parameter in parameters:
        local = getattr(parameter, "_local_tensor", parameter)
        local.view(-1).view(torch.int16)[::CHANGED_EVERY] += 1


def same(left: dict, right: dict) -> bool:
    return left.keys() == right.keys() and all(torch.equal(it, right[key]) for key, it in left.items())


def from_fsdp(store: reshard.Store, rounds: int) -> dict:
    trainer, is_worker = under_fsdp(new_model()), dist.get_rank() == 0
    names = ("reshard.torch", "checkpoint names", "generator", "full_tensor")
    workers = {name: new_model() if is_worker else None for name in names}

    def gather() -> None:
        state = workers["full_tensor"].state_dict() if is_worker else {}
        for key, tensor in trainer.state_dict().items():
            state.get(key, whole := tensor.full_tensor()).copy_(whole)

    def check(name: str) -> None:
        assert not is_worker or same(workers[name].state_dict(), workers["full_tensor"].state_dict())

    saved = {"names": "checkpoint"}
    ways = {
        "full_tensor": gather,
        "reshard.torch": through_reshard(store, "own", trainer, workers[names[0]], {}),
        "checkpoint names": through_reshard(store, "saved", trainer, workers[names[1]], saved, **saved),
        "generator": through_reshard(store, "yielded", trainer.named_parameters, workers[names[2]], {}),
    }
    return race(ways, lambda: nudge(trainer.parameters()), check, rounds)


def from_lora(store: reshard.Store, rounds: int) -> dict:
    config = peft.LoraConfig(
        r=16, target_modules=["q_proj", "k_proj", "v_proj", "o_proj"], init_lora_weights=False
    )
    trainer, is_worker = under_fsdp(peft.get_peft_model(new_model(), config)), dist.get_rank() == 0
    merged, workers = under_fsdp(new_model()), [new_model() if is_worker else None for _ in range(3)]
    follower = Subscriber(store, "merged", merged)

    @torch.no_grad()
    def gather() -> None:
        whole = {key: it.full_tensor() for key, it in trainer.base_model.model.state_dict().items()}
        for key, tensor in workers[0].state_dict().items() if is_worker else ():
            layer = key.removesuffix("weight")
            if key in whole:
                tensor.copy_(whole[key])
            else:
                delta = whole[f"{layer}lora_B.default.weight"] @ whole[f"{layer}lora_A.default.weight"]
                tensor.copy_(whole[f"{layer}base_layer.weight"] + delta * (config.lora_alpha / config.r))

    def check(name: str) -> None:
        if name == "merge_lora":
            follower.fetch()
        if is_worker:
            worker = workers[list(ways).index(name)]
            torch.testing.assert_close(worker.state_dict(), workers[0].state_dict())

    ways = {
        "full_tensor": gather,
        "merge_lora": through_reshard(store, "merged", trainer, workers[1], {}, merge_lora=True),
        "reshard.torch": through_reshard(store, "merged before", merged, workers[2], {}),
    }
    return race(ways, lambda: nudge(it for it in trainer.parameters() if it.requires_grad), check, rounds)


def main() -> None:
    trainers = {"fsdp2": from_fsdp, "lora": from_lora}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trainer", choices=trainers)
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    with local_cluster(), tempfile.TemporaryDirectory() as folder:
        ranks = Ranks(os.environ["RESHARD_URL"], Path(folder))
        try:
            print(json.dumps(ranks.run(trainers[options.trainer], options.rounds)[0]))
        finally:
            ranks.stop()


if __name__ == "__main__":
    main()
