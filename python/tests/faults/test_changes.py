"""A client's calls go on while pins move and voters change."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import reshard

from .rig import PATIENCE, Remote, until


def test_a_pin_that_keeps_moving_can_always_be_pinned(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    store, trainer = cluster.connect(), cluster.connect()
    store.configure("m", retain=1)
    writer = trainer.writer("m", [reshard.Shard("w", np.zeros(16, np.int32))])

    def train(steps):
        for _ in range(steps):
            writer.publish(pin="best", move_pin=True).wait(timeout=PATIENCE)

    def release():
        while not training.done():
            store.pin("m", "best", "release", move=True, timeout=PATIENCE)

    train(1)
    with ThreadPoolExecutor(4) as pool:
        training = pool.submit(train, 150)
        for call in [pool.submit(release) for _ in range(3)] + [training]:
            call.result()


def test_a_client_keeps_the_voters_that_its_node_does_not_know(make_cluster):
    cluster = make_cluster(["catalog"] * 4 + ["store"] * 2 + ["stager"], founders=[0]).up()
    first, others, host = cluster.hosts[0], cluster.hosts[1:4], cluster.hosts[6]
    until(lambda: sum(it["voting"] for it in cluster.status().get("voters", ())) == 4, "four voters")
    worker, latest = Remote(host), f"store.latest('m', timeout={PATIENCE})"
    assert worker(f"store = reshard.connect(timeout={PATIENCE})\n{latest}") == "None"

    # The URL of the worker and of its node names only the voter that goes.
    first.stop()
    cluster.url = f"{cluster.url.split('@')[0]}@{','.join(it.address for it in others)}"
    until(lambda: cluster.cli("remove-node", first.address).returncode == 0, "the removal")
    assert worker(latest) == "None"
    host.stop()
    shutil.rmtree(host.folder)
    host.start()
    until(lambda: "no leader that this node can reach" in host.log.read_text(), "a stranded node")
    cluster.leader().stop()
    assert worker(latest) == "None"
