"""Four trainer ranks publish a matrix by rows, and two workers read it by columns.

Run `reshard up` first. The ranks are threads here, and would be processes in a real job.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import reshard

SHAPE, TRAINERS, WORKERS, STEPS = (8, 6), 4, 2, 3
START = np.arange(48, dtype=np.float32).reshape(SHAPE)

store = reshard.connect()
launch = store.launch()  # In a real job, rank 0 draws this and broadcasts it.
before = store.latest("matrix") or 0


def train(rank: int) -> None:
    rows = SHAPE[0] // TRAINERS
    weights = START[rank * rows : (rank + 1) * rows].copy()
    shard = reshard.Shard("w", weights, offset=(rank * rows, 0), shape=SHAPE)
    with store.writer("matrix", [shard], rank=rank, world_size=TRAINERS, launch=launch) as writer:
        for step in range(1, STEPS + 1):
            weights += 1
            writer.publish(step=step)


def serve(rank: int) -> None:
    columns = SHAPE[1] // WORKERS
    weights = np.empty((SHAPE[0], columns), np.float32)
    version, step = before, 0
    with store.reader("matrix", [reshard.Shard("w", weights, offset=(0, rank * columns))]) as reader:
        while step < STEPS:
            with reader.stage(after=version, timeout=60) as staged:
                version, step = staged.apply(), staged.info.step
            assert np.array_equal(weights, START[:, rank * columns : (rank + 1) * columns] + step)
            print(f"worker {rank} has version {version}, from step {step}\n", end="")


with ThreadPoolExecutor(TRAINERS + WORKERS) as pool:
    ranks = [pool.submit(train, rank) for rank in range(TRAINERS)]
    ranks += [pool.submit(serve, rank) for rank in range(WORKERS)]
    for finished in ranks:
        finished.result()
