"""Sync time of an adapter, beside `reshard.torch` and vLLM's reload of a checkpoint, on the same tensors.

    scripts/stacks run STACK python bench/scripts/stacks_sync.py STACK

The ways take turns, each after a step that changes 2% of the weights. It prints the medians as JSON. Ray, for
verl, needs a network namespace that has only loopback, and so a `--model` that is a folder.
"""

import argparse
import asyncio
import functools
import itertools
import json
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM

import reshard
from reshard.torch import Publisher, Subscriber

sys.path.insert(0, str(Path(__file__).parents[2] / "python/tests"))
from conftest import running
from stacks import trainers
from stacks.models import nudge
from stacks.server import serving

#: Steps of this size change nearly all the bf16 roundings of the weights that they touch.
STEP = 0.002
#: The first version goes whole, and the second teaches the stores how it is cut.
WARM_UPS = 2


def subscribe(checkpoint: str, name: str, mirror: bool, pipe) -> None:
    model = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.bfloat16)
    # The loaded weights are a mapping of the file, and an engine's aren't.
    model.load_state_dict({key: it.clone() for key, it in model.state_dict().items()}, assign=True)
    model.tie_weights()
    subscriber, version = Subscriber(reshard.connect(), name, model, mirror=mirror), 0
    while True:
        pipe.send(version)
        version = subscriber.fetch(after=version)


def plain_ways(checkpoint: str, on_trainers: Callable[[Callable], object]) -> dict[str, Callable[[], None]]:
    """`reshard.torch` in place, and through a host copy, which is what it does for a GPU.

    `on_trainers(function)` calls it on each rank, with an object that lasts and the model.
    """
    context = multiprocessing.get_context("spawn")

    def way(name: str, mirror: bool) -> Callable[[], None]:
        ours, theirs = context.Pipe()
        context.Process(target=subscribe, args=(checkpoint, name, mirror, theirs), daemon=True).start()
        ours.recv()
        steps = itertools.count()

        def publish(step: int, owner, model: torch.nn.Module) -> None:
            if not hasattr(owner, name):
                setattr(owner, name, Publisher(reshard.connect(), name, model, store_as=torch.bfloat16))
            getattr(owner, name).publish(step=step)

        def sync() -> None:
            on_trainers(functools.partial(publish, next(steps)))
            ours.recv()

        return sync

    return {"reshard.torch": way("in_place", False), "reshard.torch, mirror": way("mirrored", True)}


def race(step: Callable[[], object], ways: dict[str, Callable[[], dict | None]], rounds: int) -> dict:
    seconds = defaultdict(list)
    for turn in range(WARM_UPS + rounds):
        step()
        for name, way in sorted(ways.items(), reverse=turn % 2 == 1):
            time.sleep(0.3)
            start = time.perf_counter()
            parts = way()
            taken = {name: time.perf_counter() - start, **(parts if isinstance(parts, dict) else {})}
            for key, value in taken.items():
                seconds[key].append(value)
    return {
        key: {"first_s": round(all[0], 3), "median_s": round(statistics.median(all[WARM_UPS:]), 3)}
        for key, all in seconds.items()
    }


def with_a_server(options: argparse.Namespace) -> dict:
    with serving(options.model) as server, tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        if options.stack == "trl":
            from stacks import trl_job

            trainer = trl_job.make(options.model, server.url, "policy", folder, "grpo")
            model, sync = trainer.model, trainer.vllm_generation.sync_weights
        else:
            model = AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.bfloat16)
            engine = trainers.engine(0, server.url, "policy", model)

            def sync() -> dict:
                engine.stage_weights()
                start = time.perf_counter()
                engine.send_weights()
                return {"adapter's pause": time.perf_counter() - start}

        def reload() -> dict:
            model.save_pretrained(folder)
            start = time.perf_counter()
            server.post("collective_rpc", method="reload_weights", kwargs={"weights_path": folder})
            return {"checkpoint's pause": time.perf_counter() - start}

        plain = plain_ways(options.model, lambda function: function(server, model))
        ways = {"adapter": sync, "checkpoint": reload, **plain}
        return race(lambda: nudge(model, by=STEP), ways, options.rounds)


def with_verl(options: argparse.Namespace) -> dict:
    from stacks import verl_job

    with verl_job.ray_running():
        config = verl_job.configure(options.model, [verl_job.THE_LINE])
        workers, _, manager = asyncio.run(verl_job.start(config))

        def on_trainers(function: Callable) -> None:
            verl_job.on_all(workers, lambda worker: function(worker, worker.actor.engine.module))

        def sync() -> dict:
            return {
                "adapter, without verl's calls": manager.update_weights(0)["checkpoint_engine/sync_time_s"]
            }

        ways = {"adapter": sync, **plain_ways(options.model, on_trainers)}
        return race(lambda: on_trainers(lambda _, model: nudge(model, by=STEP)), ways, options.rounds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stack", choices=["vllm", "trl", "verl"])
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--rounds", type=int, default=15)
    options = parser.parse_args()
    os.environ["PYTHONPATH"] += os.pathsep + sys.path[0]
    # `scripts/stacks` has threads sleep at once, for the tests' sake. By default they spin for a moment,
    # and needn't be woken for each tensor that it copies.
    os.environ.pop("OMP_WAIT_POLICY", None)
    with running():
        result = with_verl(options) if options.stack == "verl" else with_a_server(options)
    print(json.dumps(result))
