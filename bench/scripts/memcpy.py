"""Times a plain copy in several processes at once, to compare with a writer's and a reader's pause.

python bench/scripts/memcpy.py 16 104857600    # the writers of bulk.json
python bench/scripts/memcpy.py 16 209715200    # its readers
"""

import argparse
import multiprocessing
import statistics
import time
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier

import numpy as np


def copy(size: int, rounds: int, barrier: Barrier, results: "SimpleQueue[list[float]]") -> None:
    source, target = np.full(size, 1, np.uint8), np.full(size, 2, np.uint8)
    seconds = []
    for _ in range(rounds):
        barrier.wait()
        start = time.monotonic()
        target[:] = source
        seconds.append(time.monotonic() - start)
    results.put(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description="Time a parallel memcpy.")
    parser.add_argument("processes", type=int)
    parser.add_argument("bytes", type=int, help="for each process")
    parser.add_argument("--rounds", type=int, default=11)
    args = parser.parse_args()
    barrier = multiprocessing.Barrier(args.processes)
    results: SimpleQueue[list[float]] = multiprocessing.SimpleQueue()
    for _ in range(args.processes):
        multiprocessing.Process(target=copy, args=(args.bytes, args.rounds, barrier, results)).start()
    slowest = [max(times) for times in zip(*(results.get() for _ in range(args.processes)), strict=True)]
    print(f"slowest process: median {statistics.median(slowest):.4f} s, worst {max(slowest):.4f} s")


if __name__ == "__main__":
    main()
