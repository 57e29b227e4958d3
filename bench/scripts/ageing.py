"""What a catalog's age costs each call: `python bench/scripts/ageing.py pins 800 8000`, or `meta 20 200`.

It starts a cluster for each size, and grows one model there, with a pin for each version and, for `meta`, 1
MB of metadata too. Then it times calls on that model and on another, and counts what the nodes write. The
clusters take turns, so that a busy machine slows all alike. A file beside them is synced all the while, which
shows whether a slow call was the disk's doing.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np

import reshard

CALLS_PER_TURN = 50


class Aged:
    """A cluster with an old model and a new one."""

    def __init__(self, store: reshard.Store, pids: list[int], size: int, meta: str | None) -> None:
        def shards() -> list[reshard.Shard]:
            return [reshard.Shard("w", np.zeros(1024, np.int32))]

        self.size, self.pids = size, pids
        old, other = store.writer("old", shards()), store.writer("other", shards())
        other.publish().wait()
        for step in range(size):
            old.publish(pin=f"step-{step}", meta=meta).wait()
        old.publish().wait()
        self.calls: dict[str, Callable[[], object]] = {
            "fetch old": store.reader("old", shards()).fetch,
            "fetch other": store.reader("other", shards()).fetch,
            "publish old": lambda: old.publish().wait(),
            "latest": lambda: store.latest("old"),
            "models": store.models,
        }

    def written_bytes(self) -> int:
        lines = (line for pid in self.pids for line in Path(f"/proc/{pid}/io").read_text().splitlines())
        return sum(int(line.split()[1]) for line in lines if line.startswith("write_bytes"))


@contextlib.contextmanager
def cluster(folder: str) -> Iterator[tuple[reshard.Store, list[int]]]:
    command = [sys.executable, "-m", "reshard", "up", "--dir", folder, "--nodes", "3", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as up:
        try:
            assert up.stdout is not None
            ready = json.loads(up.stdout.readline())
            with reshard.connect(ready["url"], node=False) as store:
                yield store, [node["pid"] for node in ready["nodes"]]
        finally:
            up.terminate()


def timed(call: Callable[[], object]) -> tuple[float, float]:
    """When the call began, and how many seconds it took."""
    began = time.perf_counter()
    call()
    return began, time.perf_counter() - began


def keep_syncing(path: str, syncs: list[tuple[float, float]]) -> None:
    file = os.open(path, os.O_CREAT | os.O_WRONLY)
    while True:
        os.pwrite(file, bytes(4096), 0)
        syncs.append(timed(lambda: os.fdatasync(file)))
        time.sleep(0.02)


def compare(name: str, clusters: list[Aged], calls: int, syncs: list[tuple[float, float]]) -> None:
    times: list[list[tuple[float, float]]] = [[] for _ in clusters]
    before = [aged.written_bytes() for aged in clusters]
    for _ in range(calls // CALLS_PER_TURN):
        for aged, own in zip(clusters, times, strict=True):
            own.extend(timed(aged.calls[name]) for _ in range(CALLS_PER_TURN))
    for aged, own, written in zip(clusters, times, before, strict=True):
        ms = [1e3 * took for _, took in own]
        began, most = max(own, key=lambda call: call[1])
        disk = max((took for at, took in list(syncs) if began - took < at < began + most), default=0)
        print(
            f"{name:12} {aged.size:6} versions: median {statistics.median(ms):.2f} ms, "
            f"mean {statistics.mean(ms):.2f}, "
            f"most {1e3 * most:.0f} (the disk's sync then {1e3 * disk:.0f}); "
            f"{(aged.written_bytes() - written) / len(own) / 1e3:.0f} kB written",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["pins", "meta"])
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--calls", type=int, default=1500, help="of each kind, on each cluster")
    parser.add_argument("--only", help="one kind of call, such as 'fetch other'")
    args = parser.parse_args()
    meta = "x" * 1_000_000 if args.kind == "meta" else None
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as running:
        os.environ["RESHARD_RUNTIME_DIR"] = f"{folder}/run"
        clusters = [
            Aged(*running.enter_context(cluster(f"{folder}/{size}")), size, meta) for size in args.sizes
        ]
        syncs: list[tuple[float, float]] = []
        threading.Thread(target=keep_syncing, args=(f"{folder}/probe", syncs), daemon=True).start()
        for name in [args.only] if args.only else clusters[0].calls:
            compare(name, clusters, args.calls, syncs)


if __name__ == "__main__":
    main()
