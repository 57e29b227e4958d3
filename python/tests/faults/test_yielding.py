"""Versions that wait for a dead bucket or have a silent lease, and what finds the stores full."""

import contextlib
import signal

import numpy as np
import pytest
from safetensors.numpy import save_file

import reshard

from .rig import PATIENCE, Remote, until

MIB = 1 << 20


@pytest.fixture(autouse=True)
def dead_bucket(monkeypatch):
    # Nothing listens there.
    bucket = {"ENDPOINT_URL": "http://127.0.0.1:9", "ALLOW_HTTP": "true", "REGION": "us-east-1"}
    for name, value in (bucket | {"ACCESS_KEY_ID": "k", "SECRET_ACCESS_KEY": "s"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)


def noise(mib: float) -> np.ndarray:
    return np.random.default_rng(0).integers(0, 256, int(mib * MIB), np.uint8)


def publish_three_due_versions(store: reshard.Store, mib: float, **settings) -> None:
    store.configure("theirs", retain=1, **settings, archive="s3://bucket/theirs", archive_every=1)
    random, weights = np.random.default_rng(1), noise(mib)
    with store.writer("theirs", [reshard.Shard("w", weights)]) as writer:
        for _ in range(3):
            weights[:] = random.integers(0, 256, weights.size, np.uint8)
            writer.publish().wait(PATIENCE)


@pytest.mark.parametrize(("limit", "durability"), [("--disk", "disk"), ("--store-memory", "memory")])
def test_due_versions_yield_neither_to_a_publish_nor_to_an_import(make_cluster, tmp_path, limit, durability):
    cluster = make_cluster(["voter", "store"], [limit, "16MiB"]).up()
    store, weights, path = cluster.connect(), noise(6), tmp_path / "m.safetensors"
    publish_three_due_versions(store, 4, durability=durability)
    store.configure("ours", durability=durability)
    with pytest.raises(reshard.Full, match="bucket"):
        publish_once(store, "ours", weights)
    save_file({"w": weights}, path)
    assert "can't store two copies" in cluster.cli("import", "ours", path, timeout=PATIENCE).stderr
    assert store.versions("theirs") == [1, 2, 3]
    assert cluster.cli("configure", "theirs", "--no-archive").returncode == 0
    assert publish_once(store, "ours", weights) == 1


def test_due_versions_do_not_yield_to_a_copy_in_a_second_rack(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack, mib in zip(cluster.of("store"), "aab", [64, 64, 16], strict=True):
        host.flags = ["--rack", rack, "--disk", f"{mib}MiB"]
    store = cluster.up().connect()
    publish_three_due_versions(store, 4)
    writer = store.writer("ours", [reshard.Shard("w", noise(10))])
    (commit := writer.publish()).wait(PATIENCE, saved=False)
    with pytest.raises(reshard.Timeout):
        commit.wait(15)
    assert (store.versions("ours"), store.versions("theirs")) == ([1], [1, 2, 3])


@pytest.mark.parametrize("lost_at", [7, 8])
def test_commits_go_on_after_repair_has_filled_a_small_memory_store(make_cluster, lost_at):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, mib in zip(cluster.of("store"), [40, 40, 16], strict=True):
        host.flags = ["--store-memory", f"{mib}MiB"]
    store, random, weights = cluster.up(cluster.hosts[:3]).connect(), np.random.default_rng(1), noise(3.46)
    store.configure("m", retain=1, durability="memory", archive="s3://bucket/m", archive_every=1)
    writer = store.writer("m", [reshard.Shard("w", weights)])
    for step in range(45):
        if step == lost_at:
            cluster.up(cluster.hosts[3:])
            cluster.hosts[1].stop()
        weights[::8] = random.integers(0, 256, weights[::8].size, np.uint8)
        writer.publish().wait(70)
    assert np.array_equal(store.get("m", "w", timeout=PATIENCE), weights)


def test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, mib in zip(cluster.of("store"), [40, 40, 16], strict=True):
        host.flags = ["--store-memory", f"{mib}MiB"]
    store, random, weights = cluster.up().connect(), np.random.default_rng(1), noise(3.46)
    store.configure("m", retain=1, copies=3, durability="memory", archive="s3://bucket/m", archive_every=1)
    writer = store.writer("m", [reshard.Shard("w", weights)])
    for _ in range(45):
        weights[::8] = random.integers(0, 256, weights[::8].size, np.uint8)
        writer.publish().wait(15)


def publish_once(store: reshard.Store, model: str, array: np.ndarray) -> int:
    with store.writer(model, [reshard.Shard("w", array)]) as writer:
        return writer.publish().wait(PATIENCE)


def commit_once(store: reshard.Store, model: str, array: np.ndarray) -> int:
    """The writer stays open, since closing it would wait for the acknowledgement."""
    writer = store.writer(model, [reshard.Shard("w", array)])
    return writer.publish().wait(PATIENCE, saved=False)


def leave_to_a_silent_lease(cluster, store: reshard.Store, mib: int) -> None:
    """Version 1 of "theirs" is then kept by a paused worker alone."""
    store.configure("theirs", retain=1)
    publish_once(store, "theirs", noise(mib))
    worker = Remote(cluster.of("bare")[0])
    assert worker("store = reshard.connect(node=False)\nlease = store.lease('theirs', 1)\n0") == "0"
    worker.process.send_signal(signal.SIGSTOP)
    publish_once(store, "theirs", noise(0.01))
    assert store.versions("theirs") == [1, 2]


def with_a_small_rack(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store", "bare"])
    for host, rack, mib in zip(cluster.of("store"), "aab", [24, 24, 16], strict=True):
        host.flags = ["--rack", rack, "--disk", f"{mib}MiB"]
    return cluster.up()


def test_a_silent_lease_yields_to_a_publish_that_fits_only_one_rack(make_cluster):
    cluster = with_a_small_rack(make_cluster)
    store = cluster.connect()
    leave_to_a_silent_lease(cluster, store, 12)
    assert commit_once(store, "ours", noise(21)) == 1
    assert store.versions("theirs") == [2]


@pytest.mark.parametrize("keeper", ["lease", "lease beside tiny due versions"])
def test_room_is_made_for_an_import_that_fits_only_as_deltas(make_cluster, tmp_path, keeper):
    cluster = make_cluster(["voter", "store", "bare"], ["--disk", "256MiB"]).up()
    store, path = cluster.connect(), tmp_path / "m.safetensors"
    random, weights = np.random.default_rng(1), noise(140)

    def import_next() -> None:
        weights[::15] = random.integers(0, 256, weights[::15].size, np.uint8)
        save_file({"w": weights}, path)
        ran = cluster.cli("import", "ours", path, timeout=PATIENCE)
        assert ran.returncode == 0, ran.stderr

    import_next()
    leave_to_a_silent_lease(cluster, store, 95)
    if keeper == "lease beside tiny due versions":
        publish_three_due_versions(store, 0.01)
    before = store.versions("theirs")
    import_next()
    assert store.versions("theirs") == before[1:]


def test_due_versions_yield_to_a_second_copy_though_the_other_rack_is_too_small(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store", "store"])
    for host, rack, mib in zip(cluster.of("store"), "aaab", [48, 48, 48, 6], strict=True):
        host.flags = ["--rack", rack, "--disk", f"{mib}MiB"]
    store = cluster.up(cluster.hosts[:4]).connect()
    publish_once(store, "base", noise(16))
    publish_three_due_versions(store, 14)
    cluster.hosts[4].start()
    until(lambda: len(cluster.status().get("nodes", ())) == 5, "the second rack")
    cluster.hosts[1].stop()
    until(lambda: store.versions("theirs") == [3], "the due versions to yield")
    until(lambda: cluster.status().get("extents_with_one_copy") == 0, "second copies")


def test_a_restarted_store_regains_the_deltas_that_its_memory_held(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], ["--store-memory", "64MiB"]).up()
    store, random, weights = cluster.connect(), np.random.default_rng(1), noise(16)
    for model in "policy", "base":
        store.configure(model, durability="memory", retain=3)
    with store.writer("policy", [reshard.Shard("w", weights)]) as writer:
        for _ in range(3):
            weights[::100] = random.integers(0, 256, weights[::100].size, np.uint8)
            writer.publish().wait(PATIENCE)
    publish_once(store, "base", noise(46))
    for host in cluster.of("store"):
        host.stop()
        until(lambda: not cluster.is_healthy(), "the store to be missed")
        host.start()
        until(lambda: cluster.cli("status", "--check-restart").returncode == 0, "second copies")
    assert np.array_equal(store.get("policy", "w", version=3, timeout=PATIENCE), weights)


@pytest.mark.parametrize("disk", ["1MiB", "1GiB"])
def test_a_fold_that_frees_no_memory_leaves_the_store_within_its_budget(make_cluster, disk):
    cluster = make_cluster(["catalog", "store", "store"], ["--store-memory", "64MiB", "--disk", disk]).up()
    store, weights = cluster.connect(), noise(16)
    for model in "policy", "base":
        store.configure(model, durability="memory", retain=2)

    def step(writer: reshard.Writer, **options) -> None:
        weights[::200] += 1
        writer.publish(**options).wait(PATIENCE)

    with store.writer("policy", [reshard.Shard("w", weights)]) as writer:
        step(writer)
        step(writer)
        step(writer, pin="suspect")
    # The pinned version keeps the base that both branches rest on.
    store.revert("policy", 2)
    weights[::200] -= 1
    writer = store.writer("policy", [reshard.Shard("w", weights)])
    step(writer)
    step(writer)
    publish_once(store, "base", noise(46.5))
    # A disk with room can take the next base.
    with pytest.raises(reshard.Full) if disk == "1MiB" else contextlib.nullcontext():
        step(writer)
    assert publish_once(store, "small", noise(0.004)) == 1
    assert all(it["usage"]["store_memory_bytes"] <= 64 * MIB for it in cluster.next_status()["nodes"])
