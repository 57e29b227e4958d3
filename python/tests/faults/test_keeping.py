"""What keeps a version, what lets it go, and who gets its room."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from safetensors.numpy import save_file

import reshard

from .rig import COMMAND, PATIENCE, Remote, publish, until


def noise(size: int) -> np.ndarray:
    return np.random.default_rng().integers(0, 256, size, np.uint8)


def holds(cluster, model: str = "m") -> dict[int, dict]:
    return {it["version"]: it for it in until(cluster.status, "a status")["holds"] if it["model"] == model}


def test_a_pin_and_a_revert_keep_their_versions_while_they_wait(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    cluster.up(cluster.hosts[:3])
    store, array, weights = cluster.connect(), noise(1 << 20), {}
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)
    # Nothing is saved while the third holder is away, and sparse versions still commit.
    cluster.up(cluster.hosts[3:])
    store.configure("m", retain=1, copies=3, timeout=PATIENCE)
    until(cluster.is_healthy, "the third copy")
    cluster.hosts[3].stop(signal.SIGTERM)
    for _ in range(4):
        array[::97] += 1
        weights[writer.publish().wait(PATIENCE, saved=False)] = array.copy()
    with ThreadPoolExecutor() as pool:
        pinning = pool.submit(store.pin, "m", 2, "best", timeout=PATIENCE)
        reverting = pool.submit(store.revert, "m", 3, timeout=PATIENCE)
        until(lambda: 3 in holds(cluster), "the revert to begin")
        assert not pinning.done()
        cluster.hosts[3].start()
        pinning.result()
        assert np.array_equal(store.get("m", "w", reverting.result(), timeout=PATIENCE), weights[3])
    assert np.array_equal(store.get("m", "w", "best", timeout=PATIENCE), weights[2])


def test_with_a_rack_away_versions_commit_and_are_freed_but_none_is_acknowledged(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack in zip(cluster.of("store"), "aab", strict=True):
        host.flags = ["--rack", rack]
    store, array = cluster.up().connect(), noise(1 << 16)
    store.configure("m", retain=1, timeout=PATIENCE)
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)
    cluster.hosts[3].stop()
    for _ in range(20):
        array[:] = noise(array.size)
        commit = writer.publish()
        commit.wait(PATIENCE, saved=False)
    until(lambda: store.versions("m") == [1, 21], "retention")
    with pytest.raises(reshard.Timeout):
        commit.wait(1)
    assert not store.info("m").saved
    cluster.hosts[3].start()
    assert commit.wait(PATIENCE) == 21
    for host in cluster.hosts[1:3]:
        host.stop()
    assert np.array_equal(store.get("m", "w", 21, timeout=PATIENCE), array)


def test_a_version_that_waits_for_a_rack_is_lost_with_the_other_racks_disks(make_cluster):
    cluster = make_cluster(["catalog"] + ["store"] * 4)
    *wiped, away, dead = cluster.of("store")
    for host, rack in zip(cluster.of("store"), "aabb", strict=True):
        host.flags = ["--rack", rack]
    store, array = cluster.up(cluster.hosts[:-1]).connect(), noise(1 << 16)
    first = array.copy()
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    writer.publish().wait(PATIENCE)
    cluster.up([dead])
    dead.stop()
    away.stop()
    array[:] = noise(array.size)
    commit = writer.publish(pin="best")
    commit.wait(PATIENCE, saved=False)
    until(lambda: not until(cluster.status, "a status")["unsaved"], "the read-back")
    for host in wiped:
        host.stop()
        shutil.rmtree(host.folder)
    for host in *wiped, away:
        host.start()
    with pytest.raises(reshard.Lost, match="every copy"):
        commit.wait(PATIENCE)
    assert store.versions("m") == [1]
    assert np.array_equal(store.get("m", "w", 1, timeout=PATIENCE), first)


def test_a_dead_racks_stores_drain_in_turn_and_only_the_last_drain_acknowledges_versions(make_cluster):
    cluster = make_cluster(["catalog", *["store"] * 4])
    for host, rack in zip(cluster.of("store"), "aabb", strict=True):
        host.flags = ["--rack", rack]
    store, dead = cluster.up().connect(), cluster.hosts[3:]
    for host in dead:
        host.stop()
    commit = store.writer("m", [reshard.Shard("w", noise(1 << 16))], timeout=PATIENCE).publish()
    commit.wait(PATIENCE, saved=False)
    for host in dead:
        assert not store.info("m", 1).saved
        assert cluster.cli("drain", host.address, timeout=PATIENCE).returncode == 0
    assert commit.wait(PATIENCE) == 1


def test_a_publish_gets_its_pin_if_the_move_to_an_older_version_is_lost(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    *present, away = cluster.of("store")
    for host, rack in zip(cluster.of("store"), "aab", strict=True):
        host.flags = ["--rack", rack]
    store, array = cluster.up().connect(), noise(1 << 16)
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    away.stop()
    writer.publish().wait(PATIENCE, saved=False)
    first_files = [path for host in present for path in host.folder.glob("extents/*.extent")]
    array[:] = noise(array.size)
    commit = writer.publish(pin="best")
    commit.wait(PATIENCE, saved=False)

    def is_moving():
        with pytest.raises(reshard.Conflict) as refusal:
            store.remove_model("m", timeout=PATIENCE)
        return "version 1 " in str(refusal.value)

    with ThreadPoolExecutor() as pool:
        moving = pool.submit(store.pin, "m", 1, "best", move=True, timeout=PATIENCE)
        until(is_moving, "the move to be logged")
        for host in present:
            host.stop()
        for path in first_files:
            path.unlink()
        for host in cluster.of("store"):
            host.start()
        with pytest.raises(reshard.Lost):
            moving.result()
    assert commit.wait(PATIENCE) == 2
    assert list(store.info("m", 2).pins) == ["best"]


def test_a_staged_version_has_a_hold_of_its_own_that_ends_when_it_is_closed(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, worker = cluster.connect(), Remote(cluster.hosts[2])
    waiting = """
store = reshard.connect()
readers = [store.reader("m", [reshard.Shard("w", np.zeros(1024, np.int32))]) for _ in range(3)]
stages = [it.stage(after=0, wait=False, lease=it is readers[0]) for it in readers]
0"""
    assert worker(waiting) == "0"
    publish(store, "m", 1)
    assert worker("[it.version for it in stages]") == "[1, 1, 1]"

    def lasting() -> int:
        status = holds(cluster)[1]
        return status["holds"] - status["leases"]

    assert (lasting(), holds(cluster)[1]["leases"]) == (2, 1)
    worker("stages[1].close()")
    until(lambda: lasting() == 1, "the first hold to end")
    cluster.hosts[2].stop()
    worker("stages[2].close()")
    until(lambda: lasting() == 0, "the second hold to end")


def test_only_proof_of_death_ends_a_hold_and_only_a_lease_yields_to_an_import(make_cluster):
    """The cases share one wait for their holders' silence."""
    cluster = make_cluster(["voter", "store", "stager", "stager", "bare"], ["--disk", "16MiB"]).up()
    store, (cleaned, moved, bare) = cluster.connect(), cluster.hosts[2:]
    paused, dying, leasing = Remote(cleaned), Remote(moved), Remote(bare)
    array = noise(4 << 20)
    store.configure("large", retain=1, timeout=PATIENCE)
    trainer = store.writer("large", [reshard.Shard("w", array)], timeout=PATIENCE)
    for version in 1, 2, 3:
        array[:] = noise(array.size)
        trainer.publish().wait(PATIENCE)
        assert leasing(f"lease{version} = reshard.connect(node=False).lease('large')\n0") == "0"
    leasing.process.send_signal(signal.SIGSTOP)

    store.configure("m", retain=1, timeout=PATIENCE)
    stage = "reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))])\n"
    for version, holder in enumerate([paused, dying], 1):
        publish(store, "m", version)
        assert holder(stage + "staged = reader.stage()\nstaged.version") == str(version)
        holder.process.send_signal(signal.SIGSTOP)
    publish(store, "m", 3)
    cleaned.stop(signal.SIGTERM)
    shutil.rmtree(f"{cleaned.socket}.holds")
    moved.stop(signal.SIGTERM)
    moved.address = f"{moved.ip}:7401"
    # A new leader has none of the lifelines.
    cluster.hosts[0].stop(signal.SIGTERM)
    for host in cluster.hosts[0], cleaned, moved:
        host.start()
        until(lambda host=host: host.log.read_text().count("has started") == 2, "the node")
    dying.process.kill()

    def silent() -> dict[int, int]:
        return {version: it["silent_for_ever"] for version, it in holds(cluster).items()}

    until(lambda: silent() == {1: 1}, "only the paused holder's hold to be left")
    assert store.versions("m") == [1, 3]

    until(lambda: all(it["silent"] for it in holds(cluster, "large").values()), "the leases to fall silent")
    save_file({"w": noise(array.size)}, cluster.folder / "next.safetensors")
    ran = cluster.cli("import", "large", cluster.folder / "next.safetensors", timeout=PATIENCE)
    assert ran.returncode == 0, ran


def test_a_publish_that_cannot_fit_waits_for_no_lease_of_another_model(make_cluster):
    cluster = make_cluster(["voter", "store"], ["--disk", "4MiB"]).up()
    store = cluster.connect()
    store.configure("small", retain=1, timeout=PATIENCE)
    with store.lease("small", publish(store, "small", 1), timeout=PATIENCE):
        publish(store, "small", 2)
        writer = store.writer("m", [reshard.Shard("w", noise(8 << 20))], timeout=PATIENCE)
        # A wait for the lease would last two minutes.
        with pytest.raises(reshard.Full):
            writer.publish().wait(100)


def test_an_import_waits_for_the_room_of_a_version_that_was_just_removed(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], ["--disk", "12MiB"]).up()
    store, array, path = cluster.connect(), noise(8 << 20), cluster.folder / "next.safetensors"
    save_file({"w": array}, path)
    trainer = store.writer("m", [reshard.Shard("w", noise(8))], timeout=PATIENCE)
    with store.writer("old", [reshard.Shard("w", array)], timeout=PATIENCE) as writer:
        writer.publish()

    def are_full() -> bool:
        # A store that is late with its heartbeats has no known room.
        rooms = [it["room_bytes"] for it in until(cluster.status, "a status")["nodes"] if it["store"]]
        return None not in rooms and max(rooms) < array.size

    until(are_full, "the stores to report")
    for host in cluster.of("store"):
        host.node.send_signal(signal.SIGSTOP)
    store.remove("old", 1, timeout=PATIENCE)
    command = [*COMMAND, "import", "m", path, "--timeout", str(PATIENCE)]
    ours = {
        "RESHARD_URL": cluster.url,
        "RESHARD_SOCKET": str(cluster.folder / "none.sock"),
        "RESHARD_LOG": "info",
    }
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env=os.environ | ours) as importing:
        has_waited = any("waiting until the stores, which lack room" in line for line in importing.stderr)
        for host in cluster.of("store"):
            host.node.send_signal(signal.SIGCONT)
        said = importing.stderr.read()
    assert has_waited and importing.returncode == 0, said
    trainer.close()


def test_a_publish_leaves_a_hung_disk_for_a_store_that_gets_room(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"], slow_disks=True)
    _, small, sick = cluster.of("store")
    small.flags = ["--disk", "16MiB"]
    store, array = cluster.up().connect(), noise(9 << 20)
    sick.slow_file.write_text(str(20 * 1000 * 2 * PATIENCE))
    with store.writer("old", [reshard.Shard("w", array)], timeout=PATIENCE) as writer:
        writer.publish().wait(PATIENCE)
    writer = store.writer("m", [reshard.Shard("w", array)], timeout=PATIENCE)
    commit = writer.publish()

    def has_tried_all():
        with pytest.raises(reshard.Timeout) as raised:
            commit.wait(0.5)
        return "can't store two copies" in str(raised.value)

    until(has_tried_all, "the writer to try every store")
    until(lambda: "hangs" in str(cluster.status().get("problems")), "the disk to hang")
    assert cluster.cli("rm", "old").returncode == 0
    assert commit.wait(PATIENCE) == 1
    assert (store.get("m", "w", timeout=PATIENCE) == array).all()
