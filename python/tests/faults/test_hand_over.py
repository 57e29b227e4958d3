"""A store that takes a chain over for a writer, who has the bytes too."""

import os

import numpy as np

import reshard

from .rig import PATIENCE, until


def test_the_publish_after_a_lost_base_waits_for_no_search_for_its_pieces(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    *holders, spare = cluster.of("store")
    cluster.up(cluster.hosts[:-1])
    store, weights = cluster.connect(), np.random.default_rng(0).integers(0, 255, 2 << 20, np.uint8)
    writer = store.writer("m", [reshard.Shard("w", weights)])

    def step() -> int:
        weights[::101] += 1
        return writer.publish().wait(PATIENCE)

    for _ in range(5):
        step()
    cluster.up([spare])
    for host in holders:
        host.stop()
        for base in [it for it in host.folder.glob("extents/*.extent") if it.stat().st_size > 1 << 20]:
            with base.open("r+b") as file:
                os.pwrite(file.fileno(), os.urandom(512 << 10), 256 << 10)
    holders[0].start()
    until(lambda: "damaged" in holders[0].log.read_text(), "the damage to be found")
    assert step() == 6
    assert (store.get("m", "w", 6, timeout=PATIENCE) == weights).all()
    assert "purpose=HandOver" not in spare.log.read_text()
