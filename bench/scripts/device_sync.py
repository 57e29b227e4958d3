"""Times sparse syncs between tensors on one GPU, or counts their bytes on the tests' simulated device.

Run it with and without RESHARD_ON_DEVICE=1. The subscriber takes half of each matrix's columns.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import torch

import reshard
from reshard.torch import Part, Publisher, Subscriber

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "tests"))
from conftest import Cluster
from torch_sync import simulated_device

SHAPE, COLUMNS = (8192, 4272), slice(1068, 3204)


def measured(name: str, size: int, work: Callable[[], Any]) -> Any:
    counts, began, cpu = simulated_device.counts.copy(), time.monotonic(), time.process_time()
    result = work()
    spent = f"{time.monotonic() - began:.3f} s, {(time.process_time() - cpu) / size * 1e9:.2f} CPU-s/GB"
    moved = simulated_device.counts - counts
    print(
        f"{name} {spent}", *(f"{moved[it] / size:.1%} {it}" for it in ("up", "down") if moved[it]), sep=", "
    )
    return result


def sync(
    store: reshard.Store, place: Callable[[torch.Tensor], torch.Tensor], options: argparse.Namespace
) -> None:
    source = {
        f"w{at}": place(torch.randint(30_000, SHAPE, dtype=torch.int16)) for at in range(options.matrices)
    }
    target = {
        name: Part(it[:, COLUMNS].clone().zero_(), (0, COLUMNS.start), SHAPE) for name, it in source.items()
    }
    size = sum(it.nbytes for it in source.values())
    with Publisher(store, "m", source) as publisher, Subscriber(store, "m", target) as subscriber:
        for _ in range(options.versions):
            for tensor in source.values():
                tensor += torch.rand(SHAPE, device=tensor.device) < options.share
            torch.accelerator.synchronize(0)
            measured("publish", size, publisher.publish).wait()
            with measured("stage", size // 2, subscriber.stage) as staged:
                measured("apply", size // 2, staged.apply)
            assert all(torch.equal(target[name].tensor, it[:, COLUMNS]) for name, it in source.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--matrices", type=int, default=8, help="of 70 MB each")
    parser.add_argument("--share", type=float, default=0.02, help="of the elements that change")
    parser.add_argument("--versions", type=int, default=3)
    parser.add_argument("--simulated", action="store_true")
    options = parser.parse_args()
    if options.simulated:
        simulated_device.install(pytest.MonkeyPatch())
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            with reshard.connect(cluster.url) as store:
                sync(store, simulated_device.to_device if options.simulated else torch.Tensor.cuda, options)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
