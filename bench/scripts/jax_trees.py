"""Sync time of `reshard.jax`, beside a checkpoint that Orbax saves to /dev/shm and restores.

One process has eight CPU devices. The trainer's tree is cut by rows and the worker's by columns, and each
step changes 2% of the elements. Every tree is checked. It prints each figure's median and worst as JSON, and
needs `pip install jax orbax-checkpoint`.
"""

import argparse
import json
import statistics
import tempfile
import time

import jax
import jax.numpy as jnp
import numpy as np
import orbax.checkpoint as orbax
from jax.sharding import Mesh, NamedSharding, PartitionSpec
from local_cluster import local_cluster

import reshard
from reshard.jax import Publisher, Subscriber

SHAPE = (2048, 4096)
CHANGED_SHARE = 0.02


def report(path: str, rounds: list[dict[str, float]]) -> None:
    columns = {key: [it[key] for it in rounds] for key in rounds[0]}
    figures = {key: [round(statistics.median(it), 3), round(max(it), 3)] for key, it in columns.items()}
    print(json.dumps({"path": path} | figures), flush=True)


def race(store: reshard.Store, tensors: int, rounds: int) -> None:
    mesh, random = Mesh(np.array(jax.devices()), ("x",)), np.random.default_rng(0)
    rows, columns = (NamedSharding(mesh, PartitionSpec(*it)) for it in (["x"], [None, "x"]))
    bits = {f"w{it}": random.integers(0x3000, 0x4000, SHAPE, np.uint16) for it in range(tensors)}
    like = dict.fromkeys(bits, jax.ShapeDtypeStruct(SHAPE, jnp.bfloat16, sharding=columns))

    def step() -> dict:
        for it in bits.values():
            it.reshape(-1)[random.integers(it.size, size=int(it.size * CHANGED_SHARE))] += 1
        copies = {name: it.view(jnp.bfloat16).copy() for name, it in bits.items()}
        return jax.block_until_ready(jax.device_put(copies, rows))

    def timed(send, receive) -> dict[str, float]:
        tree, start = step(), time.perf_counter()
        send(tree)
        sent, found, end = time.perf_counter(), jax.block_until_ready(receive()), time.perf_counter()
        assert all(np.array_equal(np.asarray(found[name]).view(np.uint16), it) for name, it in bits.items())
        return {"sync_s": end - start, "fetch_s": end - sent}

    def sync() -> dict[str, float]:
        cost = timed(lambda tree: publisher.publish(tree).wait(saved=False), lambda: subscriber.fetch()[1])
        return cost | {"bytes": subscriber.last_read.received_bytes}

    def reload() -> dict[str, float]:
        def save(tree: dict) -> None:
            checkpointer.save(f"{folder}/tree", tree)
            checkpointer.wait_until_finished()

        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            return timed(save, lambda: checkpointer.restore(f"{folder}/tree", like))

    with Publisher(store, "tree", step()) as publisher, Subscriber(store, "tree", like) as subscriber:
        report("joining", [sync()])
        report("newest", [sync() for _ in range(rounds)])
    with orbax.StandardCheckpointer() as checkpointer:
        report("own reload", [reload() for _ in range(rounds + 1)][1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tensors", type=int, default=64, help="each has 16 MiB")
    parser.add_argument("--rounds", type=int, default=7)
    options = parser.parse_args()
    jax.config.update("jax_platforms", "cpu")
    jax.config.update("jax_num_cpu_devices", 8)
    with local_cluster(), reshard.connect() as store:
        race(store, options.tensors, options.rounds)


if __name__ == "__main__":
    main()
