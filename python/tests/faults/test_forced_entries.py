"""A force on a voter that doesn't know whether its last entries are final."""

import json
import signal

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, publish, until, within


def force(cluster, survivor) -> tuple[reshard.Store, int]:
    """A new client, and the number above which versions go on."""
    cluster.force(survivor)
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


def parked(cluster) -> list[dict]:
    return json.loads(cluster.cli("ls", "m", "--json", timeout=PATIENCE).stdout)["parked"]


def promote(cluster, commit: dict) -> int:
    ran = cluster.cli("promote", "m", commit["id"], "--json", timeout=PATIENCE)
    assert ran.returncode == 0, ran.stderr
    return json.loads(ran.stdout)["version"]


def steps_and_pins(store) -> list[tuple]:
    return [(it.step, it.pins) for it in (store.info("m", number) for number in store.versions("m"))]


def stop_when_sure(cluster, store, survivor, third, retain: int):
    # With the third voter down, the survivor has taken these changes, and so knows that all before is final.
    third.stop(signal.SIGTERM)
    for _ in range(3):
        store.configure("m", retain=retain, timeout=PATIENCE)
    cluster.up([third])
    # It then gets all later entries at once, and syncs them before it notes that they are final.
    survivor.stop(signal.SIGTERM)


def with_entries_in_doubt(make_cluster, retain: int):
    """The last result is a stopped voter, which knows all that has happened so far to be final."""
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, leader, weights = cluster.connect(), cluster.leader(), np.zeros(1024, np.int32)
    survivor, third = (it for it in cluster.of("catalog") if it is not leader)
    writer = store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    stop_when_sure(cluster, store, survivor, third, retain)
    return cluster, store, writer, weights, survivor


def test_a_force_names_the_lost_voters_and_waits_until_they_are_stopped(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    survivor, second, third = cluster.of("catalog")
    survivor.stop(signal.SIGTERM)
    third.stop()
    ran = cluster.offline("force-majority", "--dir", survivor.folder, "--lost", third.address)
    assert ran.returncode == 2 and f"--lost {second.address},{third.address}" in ran.stderr

    cluster.force(survivor)
    survivor.start()
    until(lambda: f'answers at "{second.address}"' in survivor.log.read_text(), "the refusal")
    second.stop()
    assert publish(cluster.connect(), "m", 7) == until(cluster.status, "a status")["numbers_above"] + 1


@pytest.mark.parametrize("last_step", [2, 3])
def test_a_force_parks_a_commit_whether_or_not_the_lost_voters_went_past_it(make_cluster, last_step):
    """The leader logs step 2 just as it is cut off. The others commit up to `last_step`, and are lost."""
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, weights = cluster.connect(), np.zeros(1024, np.int32)
    writer = store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    survivor = cluster.leader()
    others = [it for it in cluster.of("catalog") if it is not survivor]
    for step in range(1, last_step + 1):
        if step == 2:
            heal = cluster.cut([survivor], others)
        weights[:] = step
        assert writer.publish(step=step, meta=f"step-{step}").wait(timeout=PATIENCE) == step
    for it in others:
        it.stop()
    survivor.stop(signal.SIGTERM)
    # On a busy machine it may have stepped down first.
    has_logged = any(b"step-2" in it.read_bytes() for it in survivor.folder.glob("catalog/log*"))
    heal()
    store, leap = force(cluster, survivor)
    assert steps_and_pins(store) == [(1, ())]
    assert [it["step"] for it in parked(cluster)] == [2] * has_logged
    for commit in parked(cluster):
        assert promote(cluster, commit) == leap + 1
        assert set(store.get("m", "w", timeout=PATIENCE)) == {2}


def test_parked_commits_keep_their_pins_and_a_removal_in_doubt_is_dropped(make_cluster):
    cluster, store, writer, weights, survivor = with_entries_in_doubt(make_cluster, retain=6)
    for step in 1, 2, 3:
        weights[:] = step
        assert writer.publish(step=step).wait(timeout=PATIENCE) == step
    store.pin("m", 1, "best", timeout=PATIENCE)
    store.remove("m", 3, timeout=PATIENCE)
    store, leap = force_after_a_power_failure(cluster, survivor)
    first, second, third = commits = parked(cluster)
    assert [(it["step"], it["pins"]) for it in commits] == [(1, ["best"]), (2, []), (3, [])]
    assert store.versions("m") == [] and first["id"] in cluster.cli("ls", "m").stdout
    assert f"commit {first['id']} of" in cluster.cli("status").stdout

    # The third had been removed, so its files may be gone.
    assert cluster.cli("discard", "m", third["id"], timeout=PATIENCE).returncode == 0
    assert cluster.cli("promote", "m", third["id"], timeout=PATIENCE).returncode == 3
    assert [promote(cluster, it) for it in (second, first)] == [leap + 1, leap + 2]
    assert steps_and_pins(store) == [(2, ()), (1, ("best",))] and parked(cluster) == []
    assert [set(store.get("m", "w", it, timeout=PATIENCE)) for it in store.versions("m")] == [{2}, {1}]


def test_a_parked_commit_of_a_group_that_opened_in_doubt_is_repaired_and_outlives_its_stores(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["bare"] * 2).up()
    store, leader, weights = cluster.connect(), cluster.leader(), np.zeros(1024, np.int32)
    survivor = next(it for it in cluster.of("catalog") if it is not leader)
    survivor.stop(signal.SIGTERM)
    fenced, writer = (store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE) for _ in range(2))
    for step in 1, 2:
        weights[step] = step
        assert writer.publish(step=step).wait(timeout=PATIENCE) == step
    store, leap = force_after_a_power_failure(cluster, survivor)
    assert [it["step"] for it in parked(cluster)] == [1, 2]
    for ended in fenced, writer:
        with pytest.raises(reshard.Conflict):
            ended.publish(step=9).wait(timeout=PATIENCE)

    old, new = cluster.of("store"), cluster.of("bare")
    for host in new:
        host.role = "store"
    cluster.up(new)
    for host in old:
        assert cluster.cli("drain", host.name, timeout=PATIENCE).returncode == 0
        host.stop()
    assert promote(cluster, parked(cluster)[1]) == leap + 1
    assert (store.get("m", "w", timeout=PATIENCE) == weights).all()


def test_a_pin_in_doubt_stays_with_a_commit_that_only_a_hold_had_kept(make_cluster):
    cluster, store, writer, _, survivor = with_entries_in_doubt(make_cluster, retain=1)
    assert writer.publish(step=1).wait(timeout=PATIENCE) == 1
    with store.hold("m", 1, timeout=PATIENCE):
        assert writer.publish(step=2).wait(timeout=PATIENCE) == 2
        store.pin("m", 1, "best", timeout=PATIENCE)
    store, _ = force_after_a_power_failure(cluster, survivor)
    for commit in parked(cluster):
        promote(cluster, commit)
    assert steps_and_pins(store) == [(1, ("best",)), (2, ())]


def test_a_hold_and_a_moved_pin_in_doubt_keep_their_versions(make_cluster):
    cluster, store, writer, weights, survivor = with_entries_in_doubt(make_cluster, retain=3)
    cluster.up([survivor])
    for step in 1, 2, 3:
        weights[:] = step
        assert writer.publish(step=step, pin="best" if step == 1 else None).wait(timeout=PATIENCE) == step
    third = next(it for it in cluster.of("catalog") if it not in (survivor, cluster.leader()))
    stop_when_sure(cluster, store, survivor, third, retain=3)
    holder = Remote(survivor)
    hold = f"held = reshard.connect(node=False, timeout={PATIENCE}).hold('m', 2, timeout={PATIENCE})"
    assert holder(f"{hold}\nheld.version") == "2"
    holder.process.send_signal(signal.SIGSTOP)
    store.pin("m", 3, "best", move=True, timeout=PATIENCE)
    store, _ = force_after_a_power_failure(cluster, survivor)
    store.configure("m", retain=1, timeout=PATIENCE)
    publish(store, "m", 4, step=4)
    assert steps_and_pins(store) == [(1, ("best",)), (2, ()), (3, ("in-doubt.3.best",)), (4, ())]


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_hold_in_doubt_gives_no_other_contents_for_its_number(make_cluster, is_answered):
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


def test_a_force_that_has_never_led_outranks_no_survivor(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    mistaken, survivor, _ = cluster.hosts
    mistaken.stop()
    cluster.force(mistaken)
    survivor.stop()
    ranks = [
        cluster.offline("force-majority", "--dir", it.folder, "--dry-run") for it in (mistaken, survivor)
    ]
    assert [it.returncode for it in ranks] == [4, 0] and "forced already" in ranks[0].stderr
