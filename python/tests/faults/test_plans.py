"""No reader's boxes take a node's memory."""

import resource
from pathlib import Path

import numpy as np

import reshard

from .rig import PATIENCE, until

SIDE = 1536


def test_readers_of_single_columns_get_exact_bytes_from_a_small_node(make_cluster):
    budgets = ["--stage-memory", "64MiB", "--spill-disk", "0", "--threads", "2"]
    cluster = make_cluster(["voter", "store", "stager"], budgets).up()
    node = cluster.hosts[2]
    resource.prlimit(node.node.pid, resource.RLIMIT_DATA, (1 << 30, 1 << 30))
    weights = np.random.default_rng(1).integers(0, 256, (SIDE, SIDE), dtype=np.uint8)
    rows = [reshard.Shard("w", weights[it : it + 1], (it, 0), weights.shape) for it in range(SIDE)]
    writer = cluster.connect().writer("m", rows, timeout=PATIENCE)
    store, readers = reshard.connect(cluster.url, socket=node.socket, timeout=PATIENCE), []
    for left_out in (0, 2):
        columns = {it: np.zeros((SIDE, 1), np.uint8) for it in range(0, SIDE, 2) if it != left_out}
        shards = [reshard.Shard("w", array, (0, it)) for it, array in columns.items()]
        readers.append((store.reader("m", shards, timeout=PATIENCE), columns))

    for version in (1, 2):
        weights[version] += 1
        writer.publish().wait(PATIENCE)
        for reader, columns in readers:
            assert reader.fetch(timeout=PATIENCE) == version
            assert np.array_equal(np.hstack(list(columns.values())), weights[:, list(columns)])
    assert not until(cluster.status, "a status")["direct_reads"]
    status = Path(f"/proc/{node.node.pid}/status").read_text()
    assert int(status.partition("VmHWM:")[2].split()[0]) < 400 << 10
