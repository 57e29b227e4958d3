"""A sparse sync of 537 MB within one process, through Python's reader and through `Subscriber`.

Each step changes 2% of the elements, and every byte is checked. It prints the median and the worst sync.
"""

import statistics
import time
from collections.abc import Callable

import torch
from local_cluster import local_cluster

import reshard
from reshard.torch import Publisher, Subscriber

TENSORS, SHAPE, STEPS, CHANGED_EVERY = 64, (2048, 2048), 9, 50
Tensors = dict[str, torch.Tensor]


def measure(what: str, sources: Tensors, copies: Tensors, sync: Callable[[], object]) -> None:
    times = []
    for step in range(STEPS):
        for it in sources.values():
            it.view(-1).view(torch.int16)[step::CHANGED_EVERY] += 1
        began = time.perf_counter()
        sync()
        times.append((time.perf_counter() - began) * 1e3)
        assert all(torch.equal(it, copies[name]) for name, it in sources.items())
    print(f"{what}: median {statistics.median(times[2:]):.1f} ms, worst {max(times[2:]):.1f} ms")


def shards(tensors: Tensors) -> list[reshard.Shard]:
    return [reshard.Shard(name, it) for name, it in tensors.items()]


def main() -> None:
    sources = {f"t{at}": (torch.randn(SHAPE) * 0.02).bfloat16() for at in range(TENSORS)}
    copies = {name: torch.zeros_like(it) for name, it in sources.items()}
    with local_cluster(), reshard.connect() as store:
        with store.writer("a", shards(sources)) as writer, store.reader("a", shards(copies)) as reader:
            measure("reader", sources, copies, lambda: reader.fetch(writer.publish().wait(saved=False)))
        with Publisher(store, "b", sources) as publisher, Subscriber(store, "b", copies) as subscriber:
            measure(
                "Subscriber", sources, copies, lambda: subscriber.fetch(publisher.publish().wait(saved=False))
            )


if __name__ == "__main__":
    main()
