"""What is known to go wrong with leftover ranks and spill files."""

import os
from pathlib import Path

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, until
from .test_launches import OPEN, waiting


@known_bug("leftover-rank-with-the-same-environment")
def test_a_leftover_with_the_new_ranks_environment_stays_out(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    leftover, new = Remote(cluster.hosts[0]), Remote(cluster.hosts[1])
    leftover.send(OPEN.format(rank=1, value=1, timeout=PATIENCE))
    until(lambda: waiting(cluster) == [[0]], "the leftover")
    assert new(OPEN.format(rank=0, value=2, timeout=10)).startswith("Timeout")


@known_bug("large-spill-fails-with-no-store")
def test_a_failed_read_of_a_large_spill_file_leaves_the_arrays_alone(make_cluster):
    cluster = make_cluster(["voter"] * 2 + ["stager"])
    host, out = cluster.hosts[2], np.zeros(68 << 20, np.int32)
    host.flags = ["--stage-memory", "1MiB"]
    store = reshard.connect(cluster.up().url, socket=host.socket, timeout=PATIENCE)
    store.configure("m", durability="memory")
    publish(store, "m", 1, out.size)
    staged = store.reader("m", [reshard.Shard("w", out)]).stage(timeout=PATIENCE)
    (file,) = [it for it in Path("/proc/self/fd").iterdir() if "/spill/" in os.path.realpath(it)]
    os.truncate(file, out.nbytes // 2)
    for voter in cluster.of("voter"):
        voter.stop()
    with pytest.raises(reshard.Timeout):
        staged.apply(timeout=1)
    assert not out.any()
