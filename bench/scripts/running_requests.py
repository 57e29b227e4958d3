"""What a version costs the requests that an engine is running, with each choice for them.

    scripts/stacks run sglang python bench/scripts/running_requests.py sglang
    scripts/stacks run vllm python bench/scripts/running_requests.py vllm

Streams run throughout, and each version changes 2% of a Llama's weights. It prints each figure's median and
worst, as JSON. `steps` counts those from the commit to the new version's first token, less the pause.
"""

import argparse
import contextlib
import itertools
import json
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import requests
from local_cluster import local_cluster

import reshard
from reshard.torch import Publisher

sys.path.insert(0, str(Path(__file__).parents[2] / "python/tests"))
from stacks import models, server, sglang_server

PROMPT_TOKENS, ANSWER_TOKENS, STEPS_BEFORE = 400, 100, 12
#: When a token came, and its version.
Token = tuple[float, str]


def stream(engine: str, url: str, prompt: list[int], tokens: list[Token]) -> None:
    """The tokens get their versions at the end, since only vLLM's last chunk names them."""
    body = {"model": "it"} if engine == "sglang" else {"return_weight_versions": True}
    body |= {"prompt": prompt, "max_tokens": ANSWER_TOKENS, "ignore_eos": True, "stream": True}
    body["stream_options"] = {"include_usage": True, "continuous_usage_stats": True}
    counts, spans = [], []
    for line in requests.post(f"{url}/v1/completions", json=body, stream=True).iter_lines():
        if line.startswith(b"data: {") and (chunk := json.loads(line.removeprefix(b"data: ")))["choices"]:
            spans = (chunk.get("metadata") or chunk["choices"][0]).get("weight_versions") or spans
            counts.append(chunk["usage"]["completion_tokens"])
            tokens.append((time.perf_counter(), ""))
    labels = (next(it["version"] for it in spans if count <= it["end"]) for count in counts)
    tokens[:] = [(at, label) for (at, _), label in zip(tokens, labels, strict=True)]


@contextlib.contextmanager
def streaming(engine: str, url: str, count: int) -> Iterator[list[list[Token]]]:
    streams: list[list[Token]] = [[] for _ in range(count)]
    prompts = ([3 + (it * (at + 3) + at) % 1000 for it in range(PROMPT_TOKENS)] for at in range(count))
    threads = [
        threading.Thread(target=stream, args=(engine, url, *it)) for it in zip(prompts, streams, strict=True)
    ]
    for it in threads:
        it.start()
    while min(map(len, streams)) < STEPS_BEFORE:
        assert all(it.is_alive() for it in threads), "a stream has ended early"
        time.sleep(0.01)
    yield streams
    for it in threads:
        it.join()


def one_version(
    options: argparse.Namespace, url: str, publisher: Publisher, follower: reshard.Follower
) -> dict[str, float]:
    with streaming(options.engine, url, options.streams) as streams:
        version = publisher.publish().wait(saved=False)
        committed = time.perf_counter()
        follower.wait(version)
    update = follower.status().last_update
    gaps = [b[0] - a[0] for own in streams for a, b in itertools.pairwise(own) if b[0] > committed]
    cost = {"step_s": statistics.median(gaps), "longest_gap_s": max(gaps), "stage_s": update.stage_s}
    cost |= {"pause_s": update.pause_s, "recomputed_tokens": getattr(update, "recomputed_tokens", 0)}
    if firsts := [at for own in streams for at, label in own if label == str(version)]:
        cost["first_token_s"] = min(firsts) - committed
        cost["steps"] = (cost["first_token_s"] - update.pause_s) / cost["step_s"]
    return cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["sglang", "vllm"])
    parser.add_argument("--running", nargs="+", default=["recompute", "keep", "finish"])
    parser.add_argument("--streams", type=int, default=8)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    model = models.llama(0, num_hidden_layers=options.layers).bfloat16()
    serving = sglang_server.serving if options.engine == "sglang" else server.serving
    with local_cluster(), tempfile.TemporaryDirectory() as folder, reshard.connect() as store:
        models.save(model, Path(folder))
        with serving(folder) as engine, Publisher(store, "policy", model, names="checkpoint") as publisher:
            for choice in options.running:
                keywords = {} if choice == "recompute" else {"running": choice}
                with store.follow("policy", engine.url, **keywords) as follower:
                    follower.wait(publisher.publish().wait())
                    rounds = []
                    for _ in range(options.rounds):
                        models.nudge(model)
                        rounds.append(one_version(options, engine.url, publisher, follower))
                figures = {key: [it[key] for it in rounds if key in it] for key in rounds[0]}
                line = {
                    key: [round(f(it), 3) for f in (statistics.median, max)] for key, it in figures.items()
                }
                print(json.dumps({"running": choice, **line}), flush=True)


if __name__ == "__main__":
    main()
