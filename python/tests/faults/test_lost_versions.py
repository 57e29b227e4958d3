"""Versions whose every copy is gone or damaged."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, publish, until


class Job:
    """Two stores, with five saved versions, of which the first has left their caches."""

    def __init__(self, make_cluster, *flags, durability="disk", spares=0) -> None:
        self.cluster = make_cluster(["catalog"] + ["store"] * (2 + spares), flags, slow_disks=True)
        self.cluster.up(self.cluster.hosts[:3])
        self.stores, self.store = self.cluster.of("store"), self.cluster.connect()
        self.store.configure("m", durability=durability)
        self.weights = np.random.default_rng(0).integers(0, 255, 2 << 20, np.uint8)
        self.writer = self.store.writer("m", [reshard.Shard("w", self.weights)])
        for _ in range(5):
            self.step().wait(PATIENCE)

    def step(self):
        self.weights[::101] += 1
        return self.writer.publish()

    def spoil_bases(self, copies: int = 2) -> None:
        """Overwrite the same half MiB of each, and leave no sign of that in the file's times."""
        for host in self.stores[:copies]:
            host.node.send_signal(signal.SIGSTOP)
            os.waitpid(host.node.pid, os.WUNTRACED)
            files = [(it, it.stat()) for it in host.folder.glob("extents/*.extent")]
            for base, before in [it for it in files if it[1].st_size > 1 << 20]:
                with base.open("r+b") as file:
                    os.pwrite(file.fileno(), os.urandom(512 << 10), 256 << 10)
                os.utime(base, ns=(before.st_atime_ns, before.st_mtime_ns))
            host.node.send_signal(signal.SIGCONT)

    def commit_unsaved(self, count: int) -> list:
        """Their read-back hangs until the stores restart."""
        for host in self.stores:
            host.slow_file.with_suffix(".slow.reads").write_text("1000000")
        commits = [self.step() for _ in range(count)]
        commits[-1].wait(PATIENCE, saved=False)
        return commits

    def restart_stores(self) -> None:
        for host in self.stores:
            host.stop()
            host.slow_file.with_suffix(".slow.reads").write_text("0")
        for host in self.stores:
            host.start()

    def reader(self) -> reshard.Reader:
        return self.store.reader("m", [reshard.Shard("w", np.zeros_like(self.weights))])


def test_all_versions_on_a_lost_base_are_lost_without_an_attempt_for_each(make_cluster):
    job = Job(make_cluster)
    commits = job.commit_unsaved(8)
    job.spoil_bases()
    job.restart_stores()
    for commit in commits:
        with pytest.raises(reshard.Lost):
            commit.wait(PATIENCE)
    log = "".join(it.log.read_text() for it in job.stores)
    assert 0 < log.count("no store that answers has") < log.count("can't be repaired")


def test_a_pin_mends_a_damaged_file(make_cluster):
    job = Job(make_cluster)
    job.spoil_bases(1)
    job.store.pin("m", 5, "best", timeout=PATIENCE)
    job.stores[1].stop()
    assert (job.store.get("m", "w", "best", timeout=PATIENCE) == job.weights).all()


def test_two_damaged_copies_lose_even_a_saved_version_and_a_pin_says_so(make_cluster):
    job = Job(make_cluster)
    job.spoil_bases()
    with pytest.raises(reshard.Lost, match="beyond repair"):
        job.store.pin("m", 5, "best", timeout=PATIENCE)


@pytest.mark.parametrize("fault", ["damage", "new disks"])
def test_a_pin_doesnt_move_to_a_version_that_is_beyond_repair(make_cluster, fault):
    job = Job(make_cluster)
    job.store.pin("m", 4, "best", timeout=PATIENCE)
    if fault == "damage":
        job.spoil_bases()
    else:
        for host in job.stores:
            host.stop()
            shutil.rmtree(host.folder)
        for host in job.stores:
            host.start()
        with pytest.raises(reshard.NotFound, match="is lost"):
            job.store.get("m", "w", 5, timeout=PATIENCE)
    with pytest.raises(reshard.Lost, match="beyond repair"):
        job.store.pin("m", 5, "best", move=True, timeout=PATIENCE)
    assert list(job.store.info("m", 4, timeout=PATIENCE).pins) == ["best"]


def test_a_pin_waits_for_a_slow_disk_with_a_damaged_file(make_cluster):
    job = Job(make_cluster)
    job.spoil_bases(1)
    job.stores[0].slow_file.with_suffix(".slow.reads").write_text("1000000")
    with pytest.raises(reshard.Timeout):
        job.store.pin("m", 5, "best", timeout=40)


def test_a_pin_waits_while_no_store_is_up(make_cluster):
    job = Job(make_cluster)
    for host in job.stores:
        host.stop()
    with pytest.raises(reshard.Timeout):
        job.store.pin("m", 5, "best", timeout=40)


def test_the_check_passes_on_damage_until_something_reads_it(make_cluster):
    job = Job(make_cluster)
    job.spoil_bases()
    # On a slow machine the scrub reads it first.
    assert job.cluster.is_healthy() or any("damaged" in it.log.read_text() for it in job.stores)
    with pytest.raises(reshard.Lost):
        job.store.pin("m", 5, "best", timeout=PATIENCE)
    assert not job.cluster.is_healthy()


@pytest.mark.parametrize("copies", [1, 2])
def test_a_version_that_a_reader_has_is_saved_unless_both_copies_are_damaged(make_cluster, copies):
    job, out = Job(make_cluster), np.zeros(2 << 20, np.uint8)
    reader = job.store.reader("m", [reshard.Shard("w", out)])
    reader.fetch(timeout=PATIENCE)
    (commit,) = job.commit_unsaved(1)
    reader.fetch(6, timeout=PATIENCE)
    assert (out == job.weights).all()
    job.spoil_bases(copies)
    job.restart_stores()
    if copies == 1:
        assert commit.wait(PATIENCE) == 6
    else:
        with pytest.raises(reshard.Lost):
            commit.wait(PATIENCE)
    assert reader.fetch(job.step().wait(PATIENCE), timeout=PATIENCE) == 7
    assert (out == job.weights).all()


def test_a_trusted_disk_saves_a_version_on_damage_and_no_read_gives_wrong_bytes(make_cluster):
    job, out = Job(make_cluster, "--trust-disk"), np.zeros(2 << 20, np.uint8)
    job.spoil_bases()
    assert job.step().wait(PATIENCE) == 6
    with pytest.raises((reshard.Timeout, reshard.NotFound, reshard.Unavailable)):
        job.store.reader("m", [reshard.Shard("w", out)]).fetch(6, timeout=2)
    assert not out.any()


def test_a_version_in_memory_dies_with_both_its_stores_and_the_next_is_whole(make_cluster):
    job = Job(make_cluster, durability="memory")
    job.restart_stores()
    with pytest.raises(reshard.NotFound, match="is lost"):
        job.reader().fetch(5, timeout=PATIENCE)
    assert (job.store.get("m", "w", job.step().wait(PATIENCE), timeout=PATIENCE) == job.weights).all()


def test_a_revert_raises_lost_after_its_commit_if_its_rack_is_lost_before_another_has_a_copy(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack in zip(cluster.of("store"), "aab", strict=True):
        host.flags = ["--rack", rack]
    store, (*rack, other) = cluster.up().connect(), cluster.of("store")
    other.stop()
    writer = store.writer("m", [reshard.Shard("w", np.ones(1024, np.int32))])
    assert writer.publish().wait(PATIENCE, saved=False) == 1
    with ThreadPoolExecutor() as pool:
        revert = pool.submit(store.revert, "m", 1, timeout=PATIENCE)
        until(lambda: store.latest("m") == 2, "the revert's commit")
        assert store.get("m", "w", 2, timeout=PATIENCE).all() and not revert.done()
        for host in rack:
            host.stop()
            shutil.rmtree(host.folder)
        for host in rack:
            host.start()
        with pytest.raises(reshard.Lost, match="version 2"):
            revert.result()
    assert store.latest("m") == 2


def test_a_version_isnt_lost_while_a_store_that_repair_has_replaced_is_away(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    away, *wiped = cluster.of("store")
    store = cluster.up(cluster.hosts[:3]).connect()
    publish(store, "m", 7)
    cluster.up(wiped[1:])
    away.stop()
    until(lambda: cluster.next_status()["extents_with_one_copy"], "the leader to miss the store")
    until(lambda: not cluster.next_status()["extents_with_one_copy"], "repair")
    for host in wiped:
        host.stop()
        shutil.rmtree(host.folder)
        host.start()
    until(lambda: cluster.next_status()["extents_with_no_copy"], "the leader to miss the copies")
    with pytest.raises(reshard.Timeout):
        store.get("m", "w", 1, timeout=10)
    away.start()
    assert (store.get("m", "w", 1, timeout=PATIENCE) == 7).all()


def test_a_drain_mends_unread_damage_in_the_copies_that_it_leaves(make_cluster):
    job = Job(make_cluster, spares=1)
    job.spoil_bases(1)
    kept, drained, spare = job.stores
    job.cluster.up([spare])
    assert job.cluster.cli("drain", drained.address, timeout=PATIENCE).returncode == 0
    for host in job.stores:
        host.stop()
    kept.start()
    assert (job.store.get("m", "w", timeout=PATIENCE) == job.weights).all()
