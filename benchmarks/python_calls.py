"""What the Python API costs per tensor, and how fast one process moves a large model.

It needs a cluster, such as `reshard up`. Times are medians, in milliseconds.
"""

import statistics
import time
import uuid
from collections.abc import Callable
from typing import Any

import numpy as np
import torch

import reshard

REPEATS = 5
LARGE_BYTES = 2 << 30


def median_ms(call: Callable[[], object]) -> float:
    times = []
    for _ in range(REPEATS):
        began = time.perf_counter()
        result = call()
        times.append(time.perf_counter() - began)
        del result
    return 1000 * statistics.median(times)


def measure(store: reshard.Store, label: str, arrays: list[Any]) -> None:
    model = f"python-calls-{uuid.uuid4().hex}"
    store.configure(model, retain=1, durability="memory")

    def shards() -> list[reshard.Shard]:
        return [reshard.Shard(f"t.{at}", array) for at, array in enumerate(arrays)]

    opening = median_ms(lambda: store.reader(model, shards()))
    with store.writer(model, shards()) as writer:
        committing = median_ms(lambda: writer.publish().wait())
    with store.reader(model, shards()) as reader, reader.stage() as staged:
        applying = median_ms(staged.apply)
    with store.hold(model) as held:
        reading = median_ms(lambda: held.read(shards()))
    store.remove_model(model)
    print(f"{label:8}{len(arrays):8}{opening:13.1f}{committing:16.1f}{applying:9.1f}{reading:11.1f}")


def main() -> None:
    print(f"{'':8}{'tensors':>8}{'open reader':>13}{'publish + wait':>16}{'apply':>9}{'held.read':>11}")
    # Deltas would make publishing the same bytes again look free.
    with reshard.connect(delta=False) as store:
        for label, zeros in (("NumPy", np.zeros), ("torch", torch.zeros)):
            for tensors in (2_000, 25_000, 250_000):
                measure(store, label, [zeros((4, 4)) for _ in range(tensors)])
        measure(store, "2 GiB", [np.ones(LARGE_BYTES // 16, np.uint8) for _ in range(16)])


if __name__ == "__main__":
    main()
