"""What a step of 2% costs in each format: the bytes that a reader gets and a disk takes, and the block.

python bench/scripts/four_bits.py [MATRICES [SIDE]]
"""

from __future__ import annotations

import statistics
import sys
import time

import torch
from local_cluster import local_cluster

import reshard
from reshard.torch import Publisher, Subscriber, iter_weights

FORMATS = [None, "fp8-block", "mxfp4", "nvfp4", "int4"]
STEPS, SHARE = 4, 0.02


def step(weights: dict[str, torch.Tensor]) -> None:
    """It moves a share of the elements by one unit in the last place."""
    for bits in (it.view(torch.int16) for it in weights.values()):
        draw = torch.rand(bits.shape)
        bits += ((draw < SHARE).short() - 2 * (draw < SHARE / 2).short()) * (bits & 0x7FFF != 0)


def measure(store: reshard.Store, quantize: str | None, matrices: int, side: int) -> None:
    torch.manual_seed(0)
    weights = {
        f"layers.{it}.up.weight": (torch.randn(side, side) * 0.02).bfloat16() for it in range(matrices)
    }
    name, seen = f"four-bits-{quantize}", []
    with Publisher(store, name, weights, quantize=quantize) as publisher:
        publisher.publish().wait()
        with Subscriber(store, name, dict(iter_weights(store, name))) as subscriber:
            subscriber.fetch()
            for _ in range(STEPS):
                step(weights)
                start = time.perf_counter()
                commit = publisher.publish()
                block = time.perf_counter() - start
                stored = store.info(name, subscriber.fetch(commit.wait())).stored_bytes
                assert subscriber.last_read is not None and stored is not None
                seen.append((subscriber.last_read.received_bytes / 1e3, stored / 1e3, block))
    received, on_disk, block = map(statistics.median, zip(*seen, strict=True))
    print(
        f"{quantize or 'bf16':10} {received:8.0f} kB received {on_disk:8.0f} kB stored {block:7.3f} s blocked"
    )


if __name__ == "__main__":
    matrices, side = (*map(int, sys.argv[1:]), *(16, 4096)[len(sys.argv) - 1 :])
    with local_cluster(), reshard.connect() as store:
        for quantize in FORMATS:
            measure(store, quantize, matrices, side)
