"""A force on a voter that doesn't know whether its last entries are final."""

import signal

import numpy as np
from known import known_bug

import reshard

from .rig import PATIENCE, until


def force(cluster, survivor) -> tuple[reshard.Store, int]:
    """A new client, and the number above which versions go on."""
    assert cluster.offline("force-majority", "--dir", survivor.folder).returncode == 0
    survivor.start()
    leap = until(lambda: cluster.status().get("numbers_above"), "the forced catalog")
    return cluster.connect(), leap


@known_bug("force-revives-an-overtaken-commit")
def test_a_force_does_not_make_an_overtaken_step_the_newest(make_cluster):
    """The leader logs step 2 just as it is cut off. The others commit that and step 3, and are lost."""
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, weights = cluster.connect(), np.zeros(1024, np.int32)
    writer = store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    survivor = cluster.leader()
    others = [it for it in cluster.of("catalog") if it is not survivor]
    for step in 1, 2, 3:
        if step == 2:
            heal = cluster.cut([survivor], others)
        weights[:] = step
        assert writer.publish(step=step).wait(timeout=PATIENCE) == step
    for it in others:
        it.stop()
    survivor.stop(signal.SIGTERM)
    heal()
    store, leap = force(cluster, survivor)
    assert [store.info("m", it).step for it in store.versions("m") if it > leap] == []


def test_changes_follow_a_version_to_which_a_force_gives_a_new_number(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, leader = cluster.connect(), cluster.leader()
    survivor, third = (it for it in cluster.of("catalog") if it is not leader)
    writer = store.writer("m", [reshard.Shard("w", np.zeros(1024, np.int32))], timeout=PATIENCE)
    # With the third voter down, the survivor has taken these changes, and so knows that the opening is final.
    third.stop(signal.SIGTERM)
    for retain in 4, 5, 6:
        store.configure("m", retain=retain, timeout=PATIENCE)
    cluster.up([third])
    # It then gets all these entries at once, and syncs them before it notes that they are final.
    survivor.stop(signal.SIGTERM)
    assert [writer.publish(step=step).wait(timeout=PATIENCE) for step in (1, 2, 3)] == [1, 2, 3]
    store.pin("m", 1, "best", timeout=PATIENCE)
    store.remove("m", 3, timeout=PATIENCE)
    assert store.revert("m", 2, timeout=PATIENCE) == 4
    cluster.up([survivor])
    until(lambda: {it["behind"] for it in cluster.status().get("voters", ())} == {0}, "it to catch up")
    for it in survivor, leader, third:
        it.stop()
    # This file is never synced, so a power failure may take it.
    (survivor.folder / "catalog/log.progress").unlink()
    store, _ = force(cluster, survivor)
    kept = [store.info("m", it) for it in store.versions("m")]
    assert [(it.step, it.pins) for it in kept] == [(1, ("best",)), (2, ()), (2, ())]
