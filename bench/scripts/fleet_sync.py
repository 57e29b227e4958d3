"""What a version costs each kind of replica in examples/fleet, beside the engine's own reload.

    scripts/stacks run vllm python bench/scripts/fleet_sync.py

Each step changes 2% of the weights. A sync lasts from `publish` until the replica has the version. The
checkpoint is already in /dev/shm, so its time leaves out writing and moving it. The reload must leave the
engine's weights as the syncs did. It prints JSON.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import peft
import requests
import torch
from local_cluster import local_cluster
from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig

import reshard
from reshard.torch import Publisher

ROOT = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT / "python/tests"), str(ROOT / "examples/fleet")]
from replicas import ENGINE_TOKEN, KINDS, Replica, Vllm, leave_the_network, post  # noqa: E402
from stacks.models import nudge, save_tokenizer  # noqa: E402

#: Steps of this size change nearly all the bf16 roundings of the weights that they touch.
STEP = 0.002
#: The options of the follower on each path.
PATHS = {"newest": {}, "rolling": {"max_paused": 1}, "pin": {"pin": "live"}}
#: Llamas with random weights, which need no download. The first has the shape of SmolLM2-135M.
SIZES = (
    "hidden_size",
    "intermediate_size",
    "num_hidden_layers",
    "num_attention_heads",
    "num_key_value_heads",
)
RANDOM = {"random-135m": (576, 1536, 30, 9, 3), "random-1.6b": (2048, 8192, 24, 32, 8)}
Cost = dict[str, float]


class VllmWithAdapters(Vllm):
    def __str__(self) -> str:
        return "vLLM with adapters"

    def command(self, folder: Path, port: int, follows: bool) -> list[str]:
        return [
            "env",
            "VLLM_ALLOW_RUNTIME_LORA_UPDATING=1",
            *super().command(folder, port, follows),
            "--enable-lora",
        ]


def report(kind, path: str, rounds: list[Cost]) -> None:
    """Prints each figure's median and worst. The first round warms up, unless it is the only one."""
    line = {"replica": str(kind), "path": path}
    for key in rounds[0]:
        values = [it[key] for it in rounds[1:] or rounds]
        line[key] = [round(statistics.median(values), 3), round(max(values), 3)]
    print(json.dumps(line), flush=True)


def until_served(follower: reshard.Follower, version: int, start: float) -> Cost:
    follower.wait(version)
    seconds, update = time.perf_counter() - start, follower.status().last_update
    return {
        "sync_s": seconds,
        "stage_s": update.stage_s,
        "pause_s": update.pause_s,
        "bytes": update.received_bytes,
    }


def bytes_in(folder: Path) -> int:
    return sum(it.stat().st_size for it in folder.glob("*.safetensors"))


def time_paths(
    replica: Replica, store: reshard.Store, model, publisher: Publisher, root: Path, rounds: int
) -> None:
    kind = replica.kind

    def sync(follower: reshard.Follower) -> Cost:
        nudge(model, by=STEP)
        time.sleep(0.3)
        start, commit = time.perf_counter(), publisher.publish(pin="live", move_pin=True)
        blocked = time.perf_counter() - start
        cost = until_served(follower, commit.wait(saved=False), start)
        commit.wait()
        return cost | {"blocked_s": blocked}

    def reload() -> Cost:
        start = time.perf_counter()
        kind.reload(replica.url, root / "last")
        return {"pause_s": time.perf_counter() - start, "bytes": bytes_in(root / "last")}

    with store.follow(kind.model, replica.url) as follower:
        report(kind, "joining", [until_served(follower, 1, time.perf_counter())])
    for path, options in PATHS.items():
        with store.follow(kind.model, replica.url, **options) as follower:
            report(kind, path, [sync(follower) for _ in range(rounds + 1)])
    synced = replica.weights()
    subprocess.run(["reshard", "export", kind.model, root / "last"], check=True, stdout=sys.stderr)
    report(kind, "own reload", [reload() for _ in range(rounds + 1)])
    assert replica.weights() == synced, "the syncs gave other weights than the checkpoint"


def time_adapters(replica: Replica, store: reshard.Store, model, root: Path, rounds: int) -> None:
    """An adapter's load is one call, of which the engine serves during the fetch."""
    config = peft.LoraConfig(r=16, target_modules="all-linear", init_lora_weights=False)
    adapter = peft.get_peft_model(model, config)
    publisher = Publisher(store, "adapter", adapter, names="checkpoint")

    def load(name: str, path: object, start: float) -> Cost:
        asked, body = time.perf_counter(), {"lora_name": name, "lora_path": str(path), "load_inplace": True}
        requests.post(
            f"{replica.url}/v1/load_lora_adapter", json=body, headers={"X-Reshard-Token": ENGINE_TOKEN}
        ).raise_for_status()
        return {"sync_s": time.perf_counter() - start, "load_s": time.perf_counter() - asked}

    def sync() -> Cost:
        nudge(adapter, share=1, by=STEP)
        time.sleep(0.3)
        start = time.perf_counter()
        return load("synced", f"reshard:adapter@{publisher.publish().wait(saved=False)}", start)

    def reload() -> Cost:
        start = time.perf_counter()
        adapter.save_pretrained(root / "adapter", save_embedding_layers=False)
        return load("saved", root / "adapter", start) | {"bytes": bytes_in(root / "adapter")}

    def answer(name: str) -> object:
        request = {"model": name, "prompt": [5, 17], "max_tokens": 1, "temperature": 0, "logprobs": 5}
        return post(f"{replica.url}/v1/completions", request)["choices"][0]["logprobs"]

    report(replica.kind, "adapter", [sync() for _ in range(rounds + 1)])
    report(replica.kind, "own reload", [reload() for _ in range(rounds + 1)])
    assert answer("synced") == answer("saved") != answer("policy"), (
        "the adapter answers otherwise than its folder"
    )


def time_kind(kind, model: torch.nn.Module, files: dict[str, bytes], root: Path, rounds: int) -> None:
    store = reshard.connect()
    publisher = Publisher(store, kind.model, model, names="checkpoint", quantize=kind.quantize, files=files)
    replica = Replica("checkpoint", kind, root, publisher.publish(pin="live", move_pin=True).wait())
    try:
        replica.wait_until_ready()
        if isinstance(kind, VllmWithAdapters):
            time_adapters(replica, store, model, root, rounds)
        else:
            time_paths(replica, store, model, publisher, root, rounds)
    finally:
        replica.kill()
        store.close()


def model_and_tokenizer(name: str) -> tuple[torch.nn.Module, dict[str, bytes]]:
    with tempfile.TemporaryDirectory() as folder:
        if name in RANDOM:
            sizes = dict(zip(SIZES, RANDOM[name], strict=True))
            config = LlamaConfig(
                **sizes, vocab_size=49152, tie_word_embeddings=True, architectures=["LlamaForCausalLM"]
            )
            model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
            save_tokenizer(folder)
        else:
            model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.bfloat16)
            AutoTokenizer.from_pretrained(name).save_pretrained(folder)
        return model, {it.name: it.read_bytes() for it in Path(folder).iterdir()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--model", default="HuggingFaceTB/SmolLM2-135M-Instruct", help=f"a checkpoint, {' or '.join(RANDOM)}"
    )
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--only", default="", help="time only the kinds whose name has this text")
    options = parser.parse_args()
    leave_the_network(None if options.model in RANDOM else options.model)
    # `scripts/stacks` has threads sleep at once, for the tests' sake.
    os.environ.pop("OMP_WAIT_POLICY", None)
    model, files = model_and_tokenizer(options.model)
    # An adapter changes the model, so it comes last.
    for kind in dict.fromkeys(it for it in [*KINDS, VllmWithAdapters("policy")] if options.only in str(it)):
        with local_cluster(), tempfile.TemporaryDirectory(dir="/dev/shm") as root:
            time_kind(kind, model, files, Path(root), options.rounds)


if __name__ == "__main__":
    main()
