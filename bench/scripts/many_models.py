"""Commits a second over many small models: `python3 bench/scripts/many_models.py 1000`.

Each model has 4 KiB, a writer that publishes as fast as it can, and a reader that checks what it gets.
"""

import argparse
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import numpy as np
from local_cluster import local_cluster

import reshard

PROCESSES = 8
WARM_UP_S = 5
LAST = -1


def write(store: reshard.Store, start: float, args: argparse.Namespace, model: str) -> int:
    """Returns the number of commits in the timed span."""
    array, commits = np.zeros(512, np.int64), 0
    store.configure(model, durability=args.durability)
    with store.writer(model, [reshard.Shard("w", array)]) as writer:
        while time.monotonic() < start + args.seconds:
            array[:] = np.random.randint(2**62)
            writer.publish().wait()
            commits += start <= time.monotonic() < start + args.seconds
        array[:] = LAST
        writer.publish().wait()
    return commits


def read(store: reshard.Store, start: float, args: argparse.Namespace, model: str) -> int:
    """Returns the number of reads in the timed span."""
    array, version, reads = np.zeros(512, np.int64), 0, 0
    with store.reader(model, [reshard.Shard("w", array)]) as reader:
        while array[0] != LAST:
            version = reader.fetch(after=version, timeout=120)
            assert (array == array[0]).all(), f"version {version} of {model} is torn"
            reads += start <= time.monotonic() < start + args.seconds
    return reads


def run_share(start: float, args: argparse.Namespace, share: int) -> int:
    """The first `PROCESSES` shares write, and the others read."""
    models = [f"model-{index}" for index in range(share % PROCESSES, args.models, PROCESSES)]
    with reshard.connect(node=False) as store, ThreadPoolExecutor(args.models) as threads:
        return sum(threads.map(partial(write if share < PROCESSES else read, store, start, args), models))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", type=int)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--durability", default="disk")
    parser.add_argument("--no-readers", action="store_true")
    args = parser.parse_args()
    shares = PROCESSES if args.no_readers else 2 * PROCESSES
    with local_cluster(), ProcessPoolExecutor(shares, multiprocessing.get_context("spawn")) as processes:
        counts = list(processes.map(partial(run_share, time.monotonic() + WARM_UP_S, args), range(shares)))
    commits, reads = (sum(part) / args.seconds for part in (counts[:PROCESSES], counts[PROCESSES:]))
    print(f"{args.models} models, {args.durability}: {commits:.0f} commits and {reads:.0f} reads a second")


if __name__ == "__main__":
    main()
