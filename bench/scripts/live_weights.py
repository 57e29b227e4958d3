"""What following costs the ranks of a real engine: memory, the pause and processor time.

    scripts/stacks run vllm python bench/scripts/live_weights.py vllm --model 1g

Each step changes 2% of the elements of `--share` of the tensors. The engine starts with no weights, and its
memory is counted from before it joins. At the end it must have a cold start's checksums and answers, and
that one's own reload from the page cache is timed. It uses nothing that release 0.6 lacks, and prints JSON.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil
import requests
import torch
from local_cluster import local_cluster
from transformers import AutoModelForCausalLM, LlamaConfig, Qwen3MoeConfig

import reshard
from reshard.torch import Publisher

ROOT = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT / "python/tests"), str(ROOT / "examples/fleet")]
from replicas import Replica, Sglang, Vllm, leave_the_network  # noqa: E402
from stacks.models import nudge, save_tokenizer  # noqa: E402

SIZES = "hidden_size intermediate_size num_hidden_layers num_attention_heads num_key_value_heads"
LLAMAS = {
    "tiny": (256, 512, 2, 4, 2),
    "135m": (576, 1536, 30, 9, 3),
    "1g": (1536, 6144, 12, 12, 4),
    "4g": (2560, 10240, 20, 20, 4),
}
#: The layers of mixtures that have 777 small tensors in each.
MIXTURES = {"3k-tensors": 4, "30k-tensors": 39}
LABELS = ("::Worker", "::scheduler")


def trainer_of(name: str) -> torch.nn.Module:
    if name in LLAMAS:
        sizes = dict(zip(SIZES.split(), LLAMAS[name], strict=True))
        config = LlamaConfig(**sizes, vocab_size=49152, tie_word_embeddings=True)
    else:
        sizes = dict(zip(SIZES.split(), (128, 128, MIXTURES[name], 2, 2), strict=True))
        experts = {"num_experts": 256, "num_experts_per_tok": 2, "moe_intermediate_size": 32, "head_dim": 64}
        config = Qwen3MoeConfig(**sizes, **experts, vocab_size=1024)
    with torch.device("meta"):
        model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.to_empty(device="cpu").tie_weights()
    noise = (torch.randn(1 << 27) * 0.02).bfloat16()
    for at, it in enumerate(model.parameters()):
        it.data.view(-1).copy_(noise[at * 999 :][: it.numel()]).add_(it.ndim == 1)
    return model


def kind_of(options: argparse.Namespace) -> Vllm | Sglang:
    class Kind(Vllm if options.engine == "vllm" else Sglang):
        def command(self, folder: Path, port: int, follows: bool) -> list[str]:
            ranks = "--tensor-parallel-size" if options.engine == "vllm" else "--tp-size"
            words = [*super().command(folder, port, follows), f"{ranks}={options.ranks}"]
            if follows and options.checkpoint:
                subprocess.run(
                    ["reshard", "export", "policy", f"{folder}-whole"], check=True, capture_output=True
                )
                words = [it.replace(str(folder), f"{folder}-whole") for it in words if "=dummy" not in it]
            return [it for it in words if not (options.compiled and it == "--enforce-eager")]

    return Kind("policy")


def started(kind: Vllm | Sglang, root: Path) -> tuple[Replica, list[psutil.Process]]:
    """An engine that nobody follows for yet, and its processes that hold weights."""
    replica = Replica("live", kind, root)
    engine, follower = replica._processes
    follower.kill()
    follower.wait()
    replica._processes, replica._probe = [engine], "v1/models"
    while not replica.failure():
        try:
            requests.get(f"{replica.url}/v1/models", timeout=30)
            break
        except requests.RequestException:
            time.sleep(0.5)
    if failure := replica.failure():
        raise SystemExit(failure)
    return replica, ranks_of(replica)


def ranks_of(replica: Replica) -> list[psutil.Process]:
    engine = psutil.Process(replica._processes[0].pid)
    names = {it: " ".join(it.cmdline()) for it in engine.children(recursive=True)}
    ranks = [it for it, name in names.items() if any(label in name for label in LABELS)]
    return ranks or [it for it, name in names.items() if "EngineCore" in name]


def megabytes(ranks: list[psutil.Process], field: str) -> int:
    lines = (line for it in ranks for line in Path(f"/proc/{it.pid}/status").read_text().splitlines())
    return sum(int(it.split()[1]) for it in lines if it.startswith(field)) * 1024 // 10**6


def cpu_s(ranks: list[psutil.Process]) -> float:
    return sum(sum(it.cpu_times()[:2]) for it in ranks)


def served_by(replica: Replica) -> tuple[object, object]:
    return replica.weights(), answer_of(replica)


def answer_of(replica: Replica) -> object:
    request = {"model": "policy", "prompt": [[5, 17, 400]], "max_tokens": 1, "temperature": 0, "logprobs": 1}
    return replica.kind.ask(replica.url, request)[0]["choices"][0]["logprobs"]["token_logprobs"]


def own_reload(cold: Replica, folder: Path, rounds: int) -> dict[str, float]:
    ranks, times = ranks_of(cold), []
    for _ in range(rounds + 1):
        start, cpu = time.monotonic(), cpu_s(ranks)
        cold.kind.reload(cold.url, folder)
        times.append((time.monotonic() - start, cpu_s(ranks) - cpu))
    wall, cpu = map(statistics.median, zip(*times[1:], strict=True))
    return {"own_reload_s": wall, "own_reload_cpu_s": cpu}


def measure(options: argparse.Namespace, store: reshard.Store, root: Path) -> dict[str, object]:
    trainer, kind = trainer_of(options.model), kind_of(options)
    for at, it in enumerate(trainer.parameters()):
        it.requires_grad_(at % round(1 / options.share) == 0)
    save_tokenizer(root / "words")
    files = {it.name: it.read_bytes() for it in (root / "words").iterdir()}
    with Publisher(store, "policy", trainer, names="checkpoint", files=files) as publisher:
        publisher.publish(pin="live").wait()
        replica, ranks = started(kind, root)
        try:
            answer_of(replica)
            before, peak, cpu = megabytes(ranks, "RssAnon"), megabytes(ranks, "VmHWM"), cpu_s(ranks)
            with store.follow("policy", replica.url, pin="live", name="live") as follower:
                start = time.monotonic()
                follower.wait(1, timeout=1200)
                found = {"join_s": time.monotonic() - start}
                # A follower has no figures for a load that it has stopped waiting for.
                if joining := follower.status().last_update:
                    found["join_pause_s"] = joining.pause_s
                found["join_cpu_s"], rounds = cpu_s(ranks) - cpu, []
                for _ in range(options.rounds + 1):
                    answer_of(replica)
                    nudge(trainer, by=0.002)
                    version, cpu = publisher.publish().wait(), cpu_s(ranks)
                    store.pin("policy", version, "live", move=True)
                    follower.wait(version, timeout=600)
                    update = follower.status().last_update
                    rounds.append((update.stage_s, update.pause_s, cpu_s(ranks) - cpu))
                for key, each in zip(
                    ("stage_s", "pause_s", "cpu_s"), zip(*rounds[1:], strict=True), strict=True
                ):
                    found |= {key: statistics.median(each), f"worst_{key}": max(each)}
                found["extra_mb"] = megabytes(ranks, "RssAnon") - before
                found["peak_rise_mb"] = megabytes(ranks, "VmHWM") - peak
                served = served_by(replica)
        finally:
            replica.kill()
            print(*(it for it in replica._log.read_text().splitlines() if "reshard " in it), sep="\n")
    if not options.unchecked:
        cold = Replica("cold", kind, root, version)
        try:
            assert served_by(cold) == served, "the engine's weights or answers are not a cold start's"
            found |= own_reload(cold, root / "cold", options.rounds)
        finally:
            cold.kill()
    info = store.info("policy")
    return {
        "mb": info.nbytes // 10**6,
        "tensors": len(info.tensors),
        **{k: round(v, 4) for k, v in found.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["vllm", "sglang"])
    parser.add_argument("--model", choices=[*LLAMAS, *MIXTURES], default="1g")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--share", type=float, default=1.0)
    parser.add_argument("--compiled", action="store_true", help="let vLLM compile the model")
    parser.add_argument("--checkpoint", action="store_true", help="start the engine with weights")
    parser.add_argument("--unchecked", action="store_true", help="leave out the cold start")
    options = parser.parse_args()
    leave_the_network(None)
    with local_cluster(), tempfile.TemporaryDirectory() as folder, reshard.connect() as store:
        print(json.dumps(measure(options, store, Path(folder))))


if __name__ == "__main__":
    main()
