"""A force on a voter that doesn't know whether its last entries are final."""

import signal

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, until, within


def force(cluster, survivor) -> tuple[reshard.Store, int]:
    """A new client, and the number above which versions go on."""
    assert cluster.offline("force-majority", "--dir", survivor.folder).returncode == 0
    survivor.start()
    leap = until(lambda: cluster.status().get("numbers_above"), "the forced catalog")
    return cluster.connect(), leap


def force_after_a_power_failure(cluster, survivor) -> tuple[reshard.Store, int]:
    """The stopped `survivor` catches up first, and then all voters lose power."""
    cluster.up([survivor])
    until(lambda: {it["behind"] for it in cluster.status().get("voters", ())} == {0}, "it to catch up")
    for it in survivor, *(it for it in cluster.of("catalog") if it is not survivor):
        it.stop()
    # This file is never synced, so a power failure may take it.
    (survivor.folder / "catalog/log.progress").unlink()
    return force(cluster, survivor)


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
    store, _ = force_after_a_power_failure(cluster, survivor)
    kept = [store.info("m", it) for it in store.versions("m")]
    assert [(it.step, it.pins) for it in kept] == [(1, ("best",)), (2, ()), (2, ())]


def test_a_force_keeps_the_commits_of_a_group_whose_opening_came_with_them(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, leader, weights = cluster.connect(), cluster.leader(), np.zeros(1024, np.int32)
    survivor = next(it for it in cluster.of("catalog") if it is not leader)
    survivor.stop(signal.SIGTERM)
    store.configure("m", retain=4, timeout=PATIENCE)
    fenced, writer = (store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE) for _ in range(2))
    for step in 1, 2:
        weights[:] = step
        assert writer.publish(step=step).wait(timeout=PATIENCE) == step
    store, leap = force_after_a_power_failure(cluster, survivor)
    assert [store.info("m", it).step for it in store.versions("m")] == [1, 2]
    with pytest.raises(reshard.Conflict):
        fenced.publish(step=9).wait(timeout=PATIENCE)
    weights[:] = 3
    assert writer.publish(step=3).wait(timeout=PATIENCE) > leap
    assert [set(store.get("m", "w", it, timeout=PATIENCE)) for it in store.versions("m")] == [{1}, {2}, {3}]


def test_a_hold_follows_a_version_to_which_a_force_gives_a_new_number(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, leader = cluster.connect(), cluster.leader()
    survivor, third = (it for it in cluster.of("catalog") if it is not leader)
    writer = store.writer("m", [reshard.Shard("w", np.zeros(1024, np.int32))], timeout=PATIENCE)
    third.stop(signal.SIGTERM)
    for retain in 3, 2, 1:
        store.configure("m", retain=retain, timeout=PATIENCE)
    cluster.up([third])
    survivor.stop(signal.SIGTERM)
    assert writer.publish(step=1).wait(timeout=PATIENCE) == 1
    # Only the hold keeps version 1 until it is pinned.
    with store.hold("m", 1, timeout=PATIENCE):
        assert writer.publish(step=2).wait(timeout=PATIENCE) == 2
        store.pin("m", 1, "best", timeout=PATIENCE)
    store, _ = force_after_a_power_failure(cluster, survivor)
    kept = [store.info("m", it) for it in store.versions("m")]
    assert [(it.step, it.pins) for it in kept] == [(1, ("best",)), (2, ())]


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_hold_that_a_force_keeps_gives_no_other_contents_for_its_number(make_cluster, is_answered):
    """The leader logs a version 2 and a hold on it as it is cut off. The others commit another version 2.

    If it steps down before it has logged both, the answer must be the same.
    """
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["stager", "bare"]).up()
    (stager,), (bare,), survivor = cluster.of("stager"), cluster.of("bare"), cluster.leader()
    others = [it for it in cluster.of("catalog") if it is not survivor]
    trainer, worker, connect = Remote(bare), Remote(stager), f"store = reshard.connect(timeout={PATIENCE})"
    opening = (
        f"writer = store.writer('the-model', [reshard.Shard('w', np.zeros(1024, 'i4'))], timeout={PATIENCE})"
    )
    assert trainer(f"{connect}\n{opening}\nwriter.publish().wait(timeout={PATIENCE})") == "1"
    assert worker(f"{connect}\nstore.get('the-model', 'w', timeout={PATIENCE})[0]") == "0"

    def logged_after(marker: bytes) -> bytes:
        return b"".join(it.read_bytes().partition(marker)[2] for it in survivor.folder.glob("catalog/log*"))

    reach_others = cluster.cut([stager], others)
    cluster.cut([bare], others)
    heal = cluster.cut([survivor], others)
    trainer.send("writer.publish(meta='the-meta')")
    within(5, lambda: logged_after(b"the-meta"))
    worker.send(f"held = store.hold('the-model', 2, timeout={3 * PATIENCE})\nheld.version")
    within(5, lambda: b"the-model" in logged_after(b"the-meta"))
    trainer.process.kill()
    assert publish(cluster.connect(), "the-model", 7) == 2
    if is_answered:
        reach_others()
        assert worker.receive() == "2"
    for it in others:
        it.stop()
    survivor.stop(signal.SIGTERM)
    heal()
    force(cluster, survivor)
    answer = worker(f"held.get('w', timeout={PATIENCE})[0]") if is_answered else worker.receive()
    assert answer.startswith("NotFound") or answer == "7", answer
