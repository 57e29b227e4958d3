"""Versions that wait for a dead bucket, and another model's publishes that find the stores full."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from safetensors.numpy import save_file

import reshard

from .rig import HERE, PATIENCE, shell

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


def publish_three_due_versions(store: reshard.Store, mib: int) -> None:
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


def test_sparse_steps_are_saved_though_the_smallest_of_three_memory_stores_fills(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, mib in zip(cluster.of("store"), [40, 40, 16], strict=True):
        host.flags = ["--store-memory", f"{mib}MiB"]
    store, random, weights = cluster.up().connect(), np.random.default_rng(1), noise(3.46)
    store.configure("m", retain=1, copies=3, durability="memory", archive="s3://bucket/m", archive_every=1)
    writer = store.writer("m", [reshard.Shard("w", weights)])
    for _ in range(45):
        weights[::8] = random.integers(0, 256, weights[::8].size, np.uint8)
        writer.publish().wait(PATIENCE)
