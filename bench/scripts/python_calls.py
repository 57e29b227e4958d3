"""What the Python API costs per tensor, and how fast one process moves a large model.

It needs a cluster, such as `reshard up`. Times are medians in milliseconds, with this process's CPU time in
brackets.
"""

import statistics
import time
import uuid
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

import reshard

ROW = "{:6}{:>8}" + "{:>18}" * 4
REPEATS = 5
LARGE_BYTES = 2 << 30


def timed(call: Callable[[], object]) -> str:
    wall, cpu = [], []
    for _ in range(REPEATS):
        began, used = time.perf_counter(), time.process_time()
        result = call()
        wall.append(time.perf_counter() - began)
        cpu.append(time.process_time() - used)
        del result
    return f"{1000 * statistics.median(wall):.1f} ({1000 * statistics.median(cpu):.1f})"


def measure(store: reshard.Store, label: str, arrays: list[Any]) -> None:
    model = f"python-calls-{uuid.uuid4().hex}"
    store.configure(model, retain=1, durability="memory")

    def shards() -> list[reshard.Shard]:
        return [reshard.Shard(f"t.{at}", array) for at, array in enumerate(arrays)]

    opening = timed(lambda: store.reader(model, shards()))
    with store.writer(model, shards()) as writer:
        committing = timed(lambda: writer.publish().wait())
    with store.reader(model, shards()) as reader, reader.stage() as staged:
        applying = timed(staged.apply)
    with store.hold(model) as held:
        reading = timed(lambda: held.read(shards()))
    store.remove_model(model)
    print(ROW.format(label, len(arrays), opening, committing, applying, reading))


def main() -> None:
    print(ROW.format("", "tensors", "open a reader", "publish and wait", "apply", "held.read"))
    # Deltas would make publishing the same bytes again look free.
    with reshard.connect(delta=False) as store:
        for label, zeros in (("NumPy", np.zeros), ("torch", torch.zeros)):
            for tensors in (2_000, 25_000, 250_000):
                measure(store, label, [zeros((4, 4)) for _ in range(tensors)])
        measure(store, "2 GiB", [np.ones(LARGE_BYTES // 16, np.uint8) for _ in range(16)])


if __name__ == "__main__":
    main()
