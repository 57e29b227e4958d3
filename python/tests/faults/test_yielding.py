"""Versions that wait for a dead bucket or have a silent lease, and what finds the stores full."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from known import known_bug
from safetensors.numpy import save_file

import reshard

from .rig import HERE, PATIENCE, Remote, shell, until

MIB = 1 << 20
#: The stores' limit, the gap between the bytes that change, and the MiB that can't fit and that then do.
CASES = {
    "shared base": ("--disk", 8, 10, 8.3),
    "closed writer": ("--disk", 8, 12, 11),
    "dense": ("--disk", 1, 11.7, 11.2),
    "memory": ("--store-memory", 1, 12.5, 8),
}


@pytest.fixture(autouse=True)
def dead_bucket(monkeypatch):
    # Nothing listens there.
    bucket = {"ENDPOINT_URL": "http://127.0.0.1:9", "ALLOW_HTTP": "true", "REGION": "us-east-1"}
    for name, value in (bucket | {"ACCESS_KEY_ID": "k", "SECRET_ACCESS_KEY": "s"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)


def noise(mib: float) -> np.ndarray:
    return np.random.default_rng(0).integers(0, 256, int(mib * MIB), np.uint8)


def publish_three_due_versions(store: reshard.Store, mib: float) -> None:
    store.configure("theirs", retain=1, archive="s3://bucket/theirs", archive_every=1)
    random, weights = np.random.default_rng(1), noise(mib)
    with store.writer("theirs", [reshard.Shard("w", weights)]) as writer:
        for _ in range(3):
            weights[:] = random.integers(0, 256, weights.size, np.uint8)
            writer.publish().wait(PATIENCE)


@pytest.mark.parametrize("case", CASES)
def test_due_versions_yield_only_to_a_publish_that_then_fits(make_cluster, case):
    limit, gap, hopeless_mib, fitting_mib = CASES[case]
    store = make_cluster(["voter", "store"], [limit, "16MiB"]).up().connect()
    random, durability = np.random.default_rng(0), "memory" if case == "memory" else "disk"
    store.configure("theirs", retain=1, durability=durability, archive="s3://bucket/theirs", archive_every=1)
    store.configure("ours", durability=durability)
    weights = random.integers(0, 256, 4 * MIB, np.uint8)
    theirs = store.writer("theirs", [reshard.Shard("w", weights)])
    for _ in range(3):
        weights[::gap] = random.integers(0, 256, weights.size // gap, np.uint8)
        theirs.publish().wait(PATIENCE)
    if case == "closed writer":
        # Its chains can then be compacted, and need no room for that afterwards.
        theirs.close()

    def publish(mib: float) -> int:
        array = random.integers(0, 256, int(mib * MIB), np.uint8)
        with store.writer("ours", [reshard.Shard("w", array)]) as writer:
            return writer.publish().wait(PATIENCE)

    with pytest.raises(reshard.Full):
        publish(hopeless_mib)
    assert store.versions("theirs") == [1, 2, 3]
    assert publish(fitting_mib) == 1
    assert store.versions("theirs") == [3]


def test_nothing_yields_in_vain_before_an_upgrade_is_finished(make_cluster):
    cluster = make_cluster(["voter", "store"], ["--disk", "16MiB"])
    # The folders and URLs of an empty cluster that release 0.5 founded.
    shell(f"cd {cluster.folder} && rm -r h0 && tar -xzf {HERE}/cluster-of-0.5.tar.gz --no-same-owner")
    cluster.url = (cluster.folder / "admin.url").read_text().strip()
    for host in cluster.hosts:
        host.pass_for_snapshot()
    cluster.up()
    store = cluster.connect()
    publish_three_due_versions(store, 4)

    def publish(mib: int) -> int:
        with store.writer("ours", [reshard.Shard("w", noise(mib))]) as writer:
            return writer.publish().wait(PATIENCE)

    with pytest.raises(reshard.Full):
        publish(40)
    assert store.versions("theirs") == [1, 2, 3]
    assert publish(8) == 1
    assert store.versions("theirs") == [3]
    assert "at feature level 1." in cluster.cli("upgrade").stdout


def test_due_versions_stay_if_an_import_could_never_fit(make_cluster, tmp_path):
    cluster = make_cluster(["voter", "store"], ["--disk", "448MiB"]).up()
    store, path, block = cluster.connect(), tmp_path / "m.safetensors", noise(32)
    # Two of them free more than the eight extents that an import has in hand.
    publish_three_due_versions(store, 136)
    save_file({f"w{it}": block for it in range(15)}, path)
    assert "can't store two copies" in cluster.cli("import", "ours", path, timeout=PATIENCE).stderr
    assert store.versions("theirs") == [1, 2, 3]
    save_file({f"w{it}": block for it in range(9)}, path)
    assert "as version 1" in cluster.cli("import", "ours", path, timeout=PATIENCE).stdout
    assert store.versions("theirs") == [3]


@pytest.mark.parametrize(("ranks", "first_rack_mib"), [(1, 24), (4, 24), (4, 64)])
def test_due_versions_yield_only_to_a_publish_that_then_fits_in_both_racks(
    make_cluster, ranks, first_rack_mib
):
    """With the larger first rack the commit needs no room, and it is repair that asks."""
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack, mib in zip(cluster.of("store"), "aab", [first_rack_mib] * 2 + [16], strict=True):
        host.flags = ["--rack", rack, "--disk", f"{mib}MiB"]
    store = cluster.up().connect()
    publish_three_due_versions(store, 4)

    def publish(mib: int, timeout: float) -> int:
        def open_rank(rank):
            shards = [reshard.Shard(f"w{rank}", array, shape=array.shape, offset=[0])]
            return store.writer("ours", shards, rank=rank, world_size=ranks, launch=launch)

        array, launch = noise(mib / ranks), store.launch()
        writers = list(pool.map(open_rank, range(ranks)))
        commits = [writer.publish(step=1) for writer in writers]
        return commits[0].wait(timeout)

    with ThreadPoolExecutor(ranks) as pool:
        with pytest.raises((reshard.Full, reshard.Timeout)):
            publish(14, 15)
        assert store.versions("theirs") == [1, 2, 3]
        if store.versions("ours"):
            store.remove_model("ours")
        publish(10, PATIENCE)
    assert store.versions("theirs") == [3]


@known_bug("repair-fills-a-memory-store-past-compaction")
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


@known_bug("full-rack-and-a-dead-bucket-stop-the-trainer", certain=True)
def test_a_publish_commits_though_a_rack_is_full_and_a_bucket_is_dead(make_cluster):
    store = with_a_small_rack(make_cluster).connect()
    publish_three_due_versions(store, 4)
    assert commit_once(store, "ours", noise(21)) == 1


@pytest.mark.parametrize(
    "keeper",
    [
        "lease",
        "lease beside tiny due versions",
        pytest.param("bucket", marks=known_bug("sparse-import-gets-full-beside-due-versions", certain=True)),
    ],
)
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
    if keeper == "bucket":
        publish_three_due_versions(store, 31)
    else:
        leave_to_a_silent_lease(cluster, store, 95)
    if keeper == "lease beside tiny due versions":
        publish_three_due_versions(store, 0.01)
    before = store.versions("theirs")
    import_next()
    assert store.versions("theirs") == ([3] if keeper == "bucket" else before[1:])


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


def test_a_fold_that_frees_no_memory_leaves_the_store_within_its_budget(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], ["--store-memory", "64MiB"]).up()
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
    with pytest.raises(reshard.Full):
        step(writer)
    assert publish_once(store, "small", noise(0.004)) == 1
    assert all(it["usage"]["store_memory_bytes"] <= 64 * MIB for it in cluster.status()["nodes"])
