"""Writes format-3.tar.gz here. It needs release 0.4.0: its package, and its command as argument."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import reshard

COMMAND, ADDRESSES = sys.argv[1], ["127.0.0.1:17431", "127.0.0.1:17432"]


def run(*args):
    return json.loads(subprocess.check_output([COMMAND, *args, "--json"]))


def start(host, *roles):
    place = ["--dir", f"data/host{host}", "--host-id", f"host{host}", "--listen", ADDRESSES[host]]
    access = ["--url-file", "data/host0/node.url", "--socket", Path(f"{host}.sock").absolute()]
    return subprocess.Popen([COMMAND, "node", *place, *access, *roles])


def model(version, steps):
    """The same bytes as `model` and `stepped` in stored.rs."""
    weights = (np.arange(2048) * version % 251).astype(np.uint8)
    for step in range(steps):
        weights[[step, 1500 + step]] ^= 1
    return weights.reshape(2, 1024)


def fill(store, admin):
    rows = np.zeros((2, 1024), np.uint8)

    def open_rank(rank):
        shard = reshard.Shard("w", rows[rank : rank + 1], (rank, 0), rows.shape)
        return store.writer("policy", [shard], rank=rank, world_size=2, run="fixture")

    def publish(step, weights, **options):
        rows[:] = weights
        for commit in [writer.publish(step=step, **options) for writer in writers]:
            commit.wait()

    writers = list(ThreadPoolExecutor().map(open_rank, range(2)))
    store.configure("policy", retain=5)
    publish(7, model(1, 0), meta={"step": 7}, pin="first")
    publish(8, model(2, 0))
    store.revert("policy", 1)
    publish(9, model(3, 0))
    publish(10, model(3, 1))
    for name in ("reader", "revoked"):
        issued = run("credential", "issue", "reader", "--models", "pol*", "--out", f"data/{name}.url", *admin)
    run("credential", "revoke", issued["id"], *admin)
    # So many entries make a snapshot, and the last version is in the entries after it.
    for _ in range(600):
        store.configure("policy", retain=5)
    publish(11, model(3, 2))
    for writer in writers:
        writer.close()


run("init", "--dir", "data/host0", "--voters", ADDRESSES[0])
nodes = [start(0, "--voter", "--store"), start(1, "--store")]
try:
    while subprocess.call([COMMAND, "status", "--check", "--url-file", "data/host0/admin.url"]):
        time.sleep(0.2)
    with reshard.connect(Path("data/host0/admin.url").read_text().strip(), node=False) as client:
        fill(client, ["--url-file", "data/host0/admin.url"])
finally:
    for node in reversed(nodes):
        node.terminate()
        node.wait()
subprocess.check_call(["tar", "-czf", "format-3.tar.gz", "data"])
