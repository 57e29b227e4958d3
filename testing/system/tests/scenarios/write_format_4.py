"""Writes format-4.tar.gz and archive-of-0.6/ here.

It needs release 0.6.0: its package, and its command as argument.
The AWS_* variables must lead to a server with the empty bucket `test`.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import reshard

COMMAND, ADDRESSES = sys.argv[1], ["127.0.0.1:17431", "127.0.0.1:17432"]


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


def fill(store):
    rows, launch = np.zeros((2, 1024), np.uint8), store.launch()

    def open_rank(rank):
        shard = reshard.Shard("w", rows[rank : rank + 1], (rank, 0), rows.shape)
        return store.writer("policy", [shard], rank=rank, world_size=2, launch=launch, run="fixture")

    def publish(step, weights, **options):
        rows[:] = weights
        for commit in [writer.publish(step=step, **options) for writer in writers]:
            commit.wait()
        store.wait_archived("policy")

    store.configure("policy", retain=1, archive="s3://test/run 1", archive_every=1)
    writers = list(ThreadPoolExecutor().map(open_rank, range(2)))
    publish(7, model(1, 0), pin="first")
    publish(8, model(2, 0))
    held = store.hold("policy", 2)
    publish(9, model(3, 0))
    publish(10, model(3, 1), pin="best")
    # So many entries make a snapshot, and the last version is in the entries after it.
    for _ in range(600):
        store.configure("policy", retain=1)
    publish(11, model(3, 2))
    for writer in writers:
        writer.close()
    return held


def download(path):
    user = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**os.environ)
    curl = ["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", user]
    return subprocess.check_output([*curl, f"{os.environ['AWS_ENDPOINT_URL']}/test{path}"])


subprocess.check_call([COMMAND, "init", "--dir", "data/host0", "--voters", ADDRESSES[0]])
subprocess.check_call([COMMAND, "format", "--dir", "data/host1", "--url-file", "data/host0/node.url"])
nodes = [start(0, "--voter", "--store"), start(1, "--store")]
try:
    while subprocess.call([COMMAND, "status", "--check", "--url-file", "data/host0/admin.url"]):
        time.sleep(0.2)
    # The hold is still open when the nodes stop.
    hold = fill(reshard.connect(Path("data/host0/admin.url").read_text().strip(), node=False))
finally:
    for node in reversed(nodes):
        node.terminate()
        node.wait()
subprocess.check_call(["tar", "-czf", "format-4.tar.gz", "data"])
for key in re.findall("<Key>run 1/(.*?)</Key>", download("").decode()):
    file = Path("archive-of-0.6", key)
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(download(f"/run%201/{key}"))
os._exit(0)
