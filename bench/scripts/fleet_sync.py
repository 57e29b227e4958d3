"""What a version costs each kind of replica in examples/fleet, beside the engine's own reload.

    scripts/stacks run vllm python bench/scripts/fleet_sync.py

Each step changes 2% of the weights. A sync lasts from `publish` until the replica has the version. The
checkpoint is already in /dev/shm, so its time leaves out writing and moving it. It prints JSON.
"""

import argparse
import json
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

import torch
from local_cluster import local_cluster
from transformers import AutoModelForCausalLM, AutoTokenizer

import reshard
from reshard.torch import Publisher

ROOT = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT / "python/tests"), str(ROOT / "examples/fleet")]
from replicas import KINDS, Replica, leave_the_network  # noqa: E402
from stacks.models import nudge  # noqa: E402

#: Steps of this size change nearly all the bf16 roundings of the weights that they touch.
STEP = 0.002
#: The options of the follower on each path.
PATHS = {"newest": {}, "rolling": {"max_paused": 1}, "pin": {"pin": "live"}}


def report(kind, path: str, rounds: list[tuple[float, float, int]]) -> None:
    """The first round warms up, unless it is the only one."""
    line = {"replica": str(kind), "path": path}
    for key, values in zip(
        ("sync_s", "pause_s", "bytes"), zip(*rounds[1:] or rounds, strict=True), strict=True
    ):
        line[key] = {"median": round(statistics.median(values), 3), "worst": round(max(values), 3)}
    print(json.dumps(line), flush=True)


def until_served(follower: reshard.Follower, version: int, start: float) -> tuple[float, float, int]:
    follower.wait(version)
    seconds, update = time.perf_counter() - start, follower.status().last_update
    return seconds, update.pause_s, update.received_bytes


def time_paths(kind, model: torch.nn.Module, files: dict[str, bytes], root: Path, rounds: int) -> None:
    store = reshard.connect()
    publisher = Publisher(store, kind.model, model, names="checkpoint", quantize=kind.quantize, files=files)
    version = publisher.publish(pin="live", move_pin=True).wait()
    replica = Replica("checkpoint", kind, root, version)

    def sync(follower: reshard.Follower) -> tuple[float, float, int]:
        nudge(model, by=STEP)
        time.sleep(0.3)
        start, commit = time.perf_counter(), publisher.publish(pin="live", move_pin=True)
        cost = until_served(follower, commit.wait(saved=False), start)
        commit.wait()
        return cost

    def reload() -> tuple[float, float, int]:
        start = time.perf_counter()
        kind.reload(replica.url, root / "checkpoint")
        seconds = time.perf_counter() - start
        return seconds, seconds, sum(it.stat().st_size for it in root.glob("checkpoint/*.safetensors"))

    try:
        replica.wait_until_ready()
        with store.follow(kind.model, replica.url) as follower:
            report(kind, "joining", [until_served(follower, version, time.perf_counter())])
        for path, options in PATHS.items():
            with store.follow(kind.model, replica.url, **options) as follower:
                report(kind, path, [sync(follower) for _ in range(rounds + 1)])
        report(kind, "own reload", [reload() for _ in range(rounds + 1)])
    finally:
        replica.kill()
        store.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--only", default="", help="time only the kinds whose name has this text")
    options = parser.parse_args()
    leave_the_network(options.model)
    # `scripts/stacks` has threads sleep at once, for the tests' sake.
    os.environ.pop("OMP_WAIT_POLICY", None)
    model = AutoModelForCausalLM.from_pretrained(options.model, dtype=torch.bfloat16)
    with tempfile.TemporaryDirectory() as folder:
        AutoTokenizer.from_pretrained(options.model).save_pretrained(folder)
        files = {it.name: it.read_bytes() for it in Path(folder).iterdir()}
    for kind in dict.fromkeys(it for it in KINDS if options.only in str(it)):
        with local_cluster(), tempfile.TemporaryDirectory(dir="/dev/shm") as root:
            time_paths(kind, model, files, Path(root), options.rounds)


if __name__ == "__main__":
    main()
