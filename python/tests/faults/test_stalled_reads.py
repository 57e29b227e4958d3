"""Calls that wait for a slow disk, whether a store's or the catalog's."""

import contextlib

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, publish, until


def test_a_revert_waits_for_a_disk_whose_reads_stall(make_cluster):
    cluster = make_cluster(["voter", "store"], slow_disks=True).up()
    store = cluster.connect()
    assert [publish(store, "m", value, 1 << 16) for value in (1, 2)] == [1, 2]
    # A read counts as stuck after 2 s, and the disk as hung after 10 s.
    cluster.hosts[1].slow_file.with_suffix(".slow.reads").write_text("4000")
    assert store.revert("m", 1, timeout=PATIENCE) == 3


@pytest.mark.parametrize("has_node", [False, True])
def test_short_polls_get_a_version_from_a_catalog_that_is_slower_than_they_are(make_cluster, has_node):
    cluster = make_cluster(["catalog", "store", "store"], slow_disks=True).up()
    store = reshard.connect(cluster.url, socket=cluster.hosts[1].socket, node=has_node, timeout=PATIENCE)
    weights = np.zeros(1024, np.int32)
    publish(store, "m", 7)
    reader = store.reader("m", [reshard.Shard("w", weights)])
    cluster.hosts[0].slow_file.write_text("700")

    def poll():
        with contextlib.suppress(reshard.Timeout):
            return reader.fetch(after=0, timeout=0.05)

    assert until(poll, "a version") == 1 and set(weights) == {7}
