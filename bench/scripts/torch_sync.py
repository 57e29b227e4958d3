"""Sync time of `reshard.torch`: row-sharded DTensors on the trainer, column-sharded ones on the readers.

It starts its own cluster and one process per rank, checks every byte, and prints JSON. Sync time runs from a
common start until the slowest reader returns. The first version is a warm-up.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from multiprocessing.connection import Connection

import numpy as np
import torch
import torch.distributed as dist
from local_cluster import local_cluster
from torch.distributed.tensor import DTensor, Replicate, Shard, init_device_mesh

import reshard
from reshard.torch import Publisher, Subscriber

#: Time for every rank to hear of the common start.
NOTICE_S = 0.1


def block(options: argparse.Namespace, version: int, writer: int, column: int) -> torch.Tensor:
    """What one writer holds of one reader's columns, for all tensors."""
    shape = (options.tensors, options.rows // options.writers, options.cols // options.tp)
    bits = np.random.default_rng([version, writer, column]).integers(-(2**15), 2**15, shape, dtype=np.int16)
    # Without the exponent's top bit, no number is NaN.
    return torch.from_numpy(bits & ~0x4000)


def join(meeting: str, rank: int, ranks: int) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{meeting}", rank=rank, world_size=ranks)


def as_state(slab: torch.Tensor, mesh_shape: tuple[int, ...], placements: list) -> dict[str, DTensor]:
    mesh = init_device_mesh("cpu", mesh_shape)
    return {
        f"t{i}": DTensor.from_local(it, mesh, placements) for i, it in enumerate(slab.view(torch.bfloat16))
    }


def await_start(pipe: Connection) -> float:
    pipe.send("ready")
    start = pipe.recv()
    time.sleep(max(start - time.monotonic(), 0))
    return start


def write(options: argparse.Namespace, folder: str, rank: int, pipe: Connection) -> None:
    join(f"{folder}/writers", rank, options.writers)
    slab = torch.zeros(options.tensors, options.rows // options.writers, options.cols, dtype=torch.int16)
    state = as_state(slab, (options.writers,), [Shard(0)])
    with reshard.connect() as store, Publisher(store, "policy", state) as publisher:
        for version in range(1, options.versions + 2):
            torch.cat([block(options, version, rank, column) for column in range(options.tp)], 2, out=slab)
            start = await_start(pipe)
            commit = publisher.publish(step=version)
            blocked = time.monotonic() - start
            commit.wait()
            pipe.send({"trainer_blocked_s": blocked, "commit_s": time.monotonic() - start})
            pipe.recv()


def read(options: argparse.Namespace, folder: str, rank: int, pipe: Connection) -> None:
    join(f"{folder}/readers", rank, options.readers)
    slab = torch.ones(options.tensors, options.rows, options.cols // options.tp, dtype=torch.int16)
    state = as_state(slab, (options.readers // options.tp, options.tp), [Replicate(), Shard(1)])
    replica = state["t0"].device_mesh.get_group(1)
    with reshard.connect() as store, Subscriber(store, "policy", state, group=replica) as subscriber:
        for version in range(1, options.versions + 2):
            start = await_start(pipe)
            subscriber.fetch(after=version - 1)
            pipe.send({"sync_s": time.monotonic() - start})
            pipe.recv()
            for writer, rows in enumerate(slab.chunk(options.writers, 1)):
                if not torch.equal(rows, block(options, version, writer, rank % options.tp)):
                    raise SystemExit(
                        f"reader {rank} has wrong bytes from writer {writer} in version {version}"
                    )


def measure(pipes: list[Connection]) -> dict[str, float]:
    """One version: the slowest rank's figure of each kind."""
    for pipe in pipes:
        pipe.recv()
    start = time.monotonic() + NOTICE_S
    for pipe in pipes:
        pipe.send(start)
    worst: dict[str, float] = {}
    for pipe in pipes:
        for key, seconds in pipe.recv().items():
            worst[key] = max(worst.get(key, 0), round(seconds, 3))
    for pipe in pipes:
        pipe.send("go on")
    return worst


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {
        "writers": 32,
        "readers": 32,
        "tp": 8,
        "tensors": 2000,
        "rows": 256,
        "cols": 256,
        "versions": 3,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    if min(vars(options).values()) < 1:
        parser.error("every option must be at least 1")
    if options.rows % options.writers or options.cols % options.tp or options.readers % options.tp:
        parser.error("--writers must divide --rows, and --tp must divide --cols and --readers")

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    # Forked ranks share the memory that importing torch takes.
    context, processes, pipes = multiprocessing.get_context("fork"), [], []
    with local_cluster(), tempfile.TemporaryDirectory() as folder:
        for role, count in ((write, options.writers), (read, options.readers)):
            for rank in range(count):
                ours, theirs = context.Pipe()
                processes.append(
                    context.Process(target=role, args=(options, folder, rank, theirs), daemon=True)
                )
                processes[-1].start()
                pipes.append(ours)
                theirs.close()
        warm_up, *versions = (measure(pipes) for _ in range(options.versions + 1))
        for process in processes:
            process.join()
    if any(process.exitcode for process in processes):
        raise SystemExit("a rank failed")
    medians = {key: statistics.median(version[key] for version in versions) for key in warm_up}
    print(json.dumps({**medians, "warm_up": warm_up, "versions": versions}))


if __name__ == "__main__":
    main()
