"""What `reshard.megatron` costs a trainer, on eight CPU ranks. Run it with `scripts/megatron run python`.

`block` times `publish` against Bridge's gathered export of the same Qwen3-MoE, in turns, with 2% of the
weights changed before each. `opening` times the source and the Publisher for a model of 100,000 small
tensors. Each time is the slowest rank's, in seconds, and the last version is compared with the export.
"""

import argparse
import functools
import json
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from local_cluster import local_cluster

# The tests know how to run Megatron on CPUs.
sys.path.insert(0, str(Path(__file__).parents[2] / "python/tests"))
sys.path.insert(0, str(Path(__file__).parents[2] / "python/tests/megatron"))
import torch
import torch.distributed as dist
from tiny_models import bridge_of, build, parallel, randomise
from torch_sync.ranks import Ranks, same_bits

import reshard
import reshard.megatron
from reshard.torch import Publisher, iter_weights

WARM_UPS = 2
CHANGED_EVERY = 50
#: To gather all of 100,000 tensors takes minutes.
CHECKED_EVERY = 97
LAYOUT = {"tp": 2, "pp": 2, "ep": 4}
#: 1.5 GB in bf16.
LARGE = {"vocab_size": 16384, "hidden_size": 1024, "head_dim": 128, "moe_intermediate_size": 512}
LARGE |= {"num_hidden_layers": 14, "num_experts": 32}
#: As many layers and experts as the largest public mixtures have.
MANY = {"num_hidden_layers": 66, "num_experts": 512, "moe_intermediate_size": 16}


def timed(function):
    """The slowest rank's seconds, the most CPU seconds of any rank, and this rank's result."""
    dist.barrier()
    start, used = time.monotonic(), time.process_time()
    result = function()
    seconds = torch.tensor([time.monotonic() - start, time.process_time() - used])
    dist.all_reduce(seconds, dist.ReduceOp.MAX)
    return *(round(it, 4) for it in seconds.tolist()), result


@torch.no_grad()
def nudge(chunks: list) -> None:
    for parameter in (it for chunk in chunks for it in chunk.parameters()):
        parameter.view(-1).view(torch.int16)[::CHANGED_EVERY] += 1


def checked_tensors(store: reshard.Store, bridge, chunks: list, every: int = 1) -> int:
    """Compare the export of some of Bridge's tasks with the last version, and count its tensors."""
    stored = dict(iter_weights(store, "policy")) if dist.get_rank() == 0 else {}
    tasks = bridge._model_bridge.build_conversion_tasks(bridge.hf_pretrained, chunks)[::every]
    for name, tensor in bridge.export_hf_weights(chunks, show_progress=False, conversion_tasks=tasks):
        assert dist.get_rank() or same_bits(stored[name], tensor), name
    return len(stored)


def block(store: reshard.Store, rounds: int) -> dict:
    with parallel(**LAYOUT):
        bridge = bridge_of("Qwen3Moe", **LARGE)
        randomise(bridge, chunks := build(bridge, perform_initialization=False), 0)
        # An RL framework keeps these between its exports too.
        tasks = bridge._model_bridge.build_conversion_tasks(bridge.hf_pretrained, chunks)

        def export() -> None:
            for _ in bridge.export_hf_weights(chunks, show_progress=False, conversion_tasks=tasks):
                pass

        seconds: dict[str, list[float]] = {"publish": [], "export": []}
        with Publisher(store, "policy", reshard.megatron.source(chunks, bridge)) as publisher:
            for step in range(WARM_UPS + rounds):
                nudge(chunks)
                took, _, commit = timed(functools.partial(publisher.publish, step=step))
                seconds["publish"].append(took)
                commit.wait()
                seconds["export"].append(timed(export)[0])
        medians = {name: statistics.median(it[WARM_UPS:]) for name, it in seconds.items()}
        worst = {f"worst {name}": max(it[WARM_UPS:]) for name, it in seconds.items()}
        share = round(medians["publish"] / medians["export"], 3)
        return medians | worst | {"share": share, "tensors": checked_tensors(store, bridge, chunks)}


def opening(store: reshard.Store, rounds: int) -> dict:
    with parallel(**LAYOUT):
        bridge = bridge_of("Qwen3Moe", **MANY)
        randomise(bridge, chunks := build(bridge, perform_initialization=False), 0)
        *recorded, source = timed(lambda: reshard.megatron.source(chunks, bridge))
        *opened, publisher = timed(lambda: Publisher(store, "policy", source))
        seconds = []
        with publisher:
            for step in range(WARM_UPS + rounds):
                nudge(chunks)
                took, _, commit = timed(functools.partial(publisher.publish, step=step))
                seconds.append(took)
                commit.wait()
        return {
            "opening": round(recorded[0] + opened[0], 2),
            "source, and its CPU": recorded,
            "Publisher, and its CPU": opened,
            "publish": statistics.median(seconds[WARM_UPS:]),
            "tensors": checked_tensors(store, bridge, chunks, CHECKED_EVERY),
        }


def main() -> None:
    measures = {"block": block, "opening": opening}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=measures)
    parser.add_argument("--rounds", type=int, default=7)
    options = parser.parse_args()
    multiprocessing.set_forkserver_preload(["__main__"])
    with local_cluster(), tempfile.TemporaryDirectory() as folder:
        ranks = Ranks(os.environ["RESHARD_URL"], Path(folder))
        try:
            print(json.dumps(ranks.run(measures[options.measure], options.rounds)[0]))
        finally:
            ranks.stop()


if __name__ == "__main__":
    main()
