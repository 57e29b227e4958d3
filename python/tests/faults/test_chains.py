"""What a chain of deltas costs in safety and in room."""

import contextlib
import os
import shutil
import threading

import numpy as np
import pytest
from conftest import extent_sizes

import reshard

from .rig import PATIENCE, shell, until

MIB = 1 << 20


def weights(size: int) -> np.ndarray:
    return np.random.default_rng(1).integers(0, 1 << 30, size // 4, dtype=np.int32)


def rot(file) -> None:
    """Overwrite half of a file, which is far more than its parity mends, and put its times back."""
    before = file.stat()
    with file.open("r+b", buffering=0) as opened:
        os.pwrite(opened.fileno(), bytes(before.st_size // 2), before.st_size // 4)
        os.fsync(opened.fileno())
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_version_that_follows_silent_damage_outlives_one_lost_disk(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, (damaged, lost), values = cluster.connect(), cluster.of("store"), weights(2 * MIB)
    with store.writer("m", [reshard.Shard("w", values)], timeout=PATIENCE) as writer:
        for _ in range(3):
            values[::100] += 1
            writer.publish().wait(timeout=PATIENCE)
        bases = [path for path, size in extent_sizes(damaged.folder).items() if size > MIB]
        assert bases
        for base in bases:
            rot(base)
        values[::100] += 1
        version = writer.publish().wait(timeout=PATIENCE)
    lost.stop()
    shutil.rmtree(lost.folder)
    lost.start()
    until(cluster.status, "a status")
    assert np.array_equal(store.get("m", "w", version, timeout=20), values)


def bytes_in(folder) -> int:
    """The size of files that all existed at one moment, or 0 if one went meanwhile."""
    with contextlib.suppress(FileNotFoundError):
        return sum(it.stat().st_size for it in list(folder.iterdir()))
    return 0


def test_a_store_that_compacts_stays_within_its_disk_budget(make_cluster):
    # Room for two bases, and for fewer deltas than lie between two folds for length.
    budget = 19 * MIB
    cluster = make_cluster(["catalog", "store", "store"], ["--disk", str(budget)], slow_disks=True).up()
    store, host, values = cluster.connect(), cluster.hosts[1], weights(8 * MIB)
    store.configure("m", retain=1, timeout=30)
    # Slow syncs draw the moment out, so that it is seen.
    host.slow_file.write_text("50")
    sizes, done = [], threading.Event()

    def watch():
        while not done.wait(0.005):
            sizes.append(bytes_in(host.folder / "extents"))

    threading.Thread(target=watch, daemon=True).start()
    with store.writer("m", [reshard.Shard("w", values)], timeout=PATIENCE) as writer:
        for _ in range(40):
            values[::20] = np.random.default_rng(values[0]).integers(0, 1 << 30, values[::20].size)
            writer.publish().wait(timeout=PATIENCE)
    done.set()
    assert max(sizes) <= budget


@pytest.mark.parametrize("limit", ["size=19m", "size=200m,nr_inodes=33"])
def test_a_store_that_fills_its_file_system_compacts(make_cluster, limit):
    cluster, values = make_cluster(["catalog", "store", "store"]), weights(8 * MIB)
    for host in cluster.of("store"):
        host.folder.mkdir()
        shell(f"mount -t tmpfs -o {limit} none {host.folder}")
    store = cluster.up().connect()
    store.configure("m", retain=1, timeout=PATIENCE)
    # Either limit is reached before the chain is folded for its length.
    stride = 1000 if "inodes" in limit else 20
    with store.writer("m", [reshard.Shard("w", values)], timeout=PATIENCE) as writer:
        for _ in range(40):
            values[::stride] = np.random.default_rng(values[0]).integers(0, 1 << 30, values[::stride].size)
            version = writer.publish().wait(timeout=PATIENCE)
    assert np.array_equal(store.get("m", "w", version, timeout=PATIENCE), values)


def test_a_wiped_store_takes_back_chains_that_leave_room_for_only_one_publish(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, wiped, values = cluster.connect(), cluster.hosts[2], weights(2 * MIB)
    writers = [store.writer(f"m{it}", [reshard.Shard("w", values)], timeout=PATIENCE) for it in range(8)]

    def step():
        values[::10] = np.random.default_rng(values[0]).integers(0, 1 << 30, values[::10].size)
        return [writer.publish().wait(timeout=PATIENCE) for writer in writers]

    step(), step()
    # All that it has, a base for compaction, and a little more than the deltas of one publish.
    sizes = sorted(extent_sizes(wiped.folder).values())
    base, delta = sizes[-1], max(size for size in sizes if size < MIB)
    wiped.flags = ["--disk", str(9 * base + 17 * delta)]
    wiped.stop()
    shutil.rmtree(wiped.folder)
    wiped.start()
    until(lambda: len(extent_sizes(wiped.folder)) >= 16, "every base and delta")
    assert step() == [3] * 8
