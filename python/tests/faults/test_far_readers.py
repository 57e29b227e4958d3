"""Readers at a site that has no store."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, until, within


class Job:
    """A catalog, some stores of which two run, and the hosts of a far site."""

    def __init__(self, make_cluster, far: int, stores: int = 2, tensors: int = 16) -> None:
        self.cluster = cluster = make_cluster(["catalog"] + ["store"] * stores + ["stager"] * far, plain=True)
        self.stores, self.hosts = cluster.of("store"), cluster.of("stager")
        for host in cluster.hosts:
            host.flags = ["--site", "far" if host in self.hosts else "near"]
        self.store = cluster.up(cluster.hosts[:3] + self.hosts).connect()
        self.random = np.random.default_rng(0)
        self.weights = np.zeros((tensors, 1024, 1024), np.uint16)
        self.writer = self.store.writer("m", shards(self.weights))

    def publish(self, every: int = 1) -> int:
        changed = self.weights.reshape(-1)[::every]
        changed[:] = self.random.integers(0, 1 << 16, changed.size, np.uint16)
        return self.writer.publish().wait(PATIENCE)

    def reader(self, host, box=np.s_[0:, 0:]) -> reshard.Reader:
        store = reshard.connect(self.cluster.url, socket=host.socket, timeout=PATIENCE)
        arrays = np.zeros_like(self.weights[:, box[0], box[1]])
        return store.reader("m", shards(arrays, (box[0].start, box[1].start)), timeout=PATIENCE)


def shards(arrays, *offset):
    return [reshard.Shard(f"t{index}", it, *offset) for index, it in enumerate(arrays)]


def fetch_all(readers, timeout=PATIENCE, **call):
    with ThreadPoolExecutor(len(readers)) as pool:
        return list(pool.map(lambda reader: reader.fetch(**call, timeout=timeout), readers))


def test_a_site_leaves_a_version_whose_stores_are_silent(make_cluster):
    job = Job(make_cluster, far=3, stores=4)
    readers = [job.reader(it) for it in job.hosts]
    fetch_all(readers, version=job.publish())
    job.publish()
    job.cluster.cut(job.stores[:2])
    for host in job.stores[2:]:
        host.start()
    stages = [reader.stage(after=1, wait=False) for reader in readers]

    def holds():
        return sum(it["holds"] for it in job.cluster.status().get("holds", ()) if it["version"] == 2)

    until(lambda: holds() >= 3, "the holds")
    assert job.publish() == 3
    assert [staged.apply(90) for staged in stages] == [3] * 3


def test_a_waiting_reader_goes_back_to_its_restarted_node(make_cluster):
    job = Job(make_cluster, far=1, tensors=2)
    reader = job.reader(host := job.hosts[0])
    host.stop(signal.SIGTERM)

    def is_registered():
        # The last process's report, which the leader may still have, has only one.
        return any(it["usage"]["readers"] == 2 for it in job.cluster.status().get("nodes", ()))

    with reader.stage(after=0, wait=False) as staged:
        job.cluster.up([host])
        with job.reader(host):
            until(is_registered, "both readers to be with the new node")
            assert job.publish() == staged.apply(PATIENCE)
    assert reader._store.traffic().received < job.weights.nbytes / 4


@pytest.mark.parametrize("shift", [256, 0])
def test_healthy_hosts_go_round_two_keepers_that_reach_no_store(make_cluster, shift):
    job = Job(make_cluster, far=4, tensors=32)
    readers = [job.reader(it, np.s_[0:, shift * at : shift * at + 256]) for at, it in enumerate(job.hosts)]
    fetch_all(readers, version=job.publish())
    job.cluster.cut(job.hosts[:2], job.stores)
    version = job.publish()
    with readers[0].stage(version, wait=False), readers[1].stage(version, wait=False):
        assert fetch_all(readers[2:], timeout=25, version=version) == [version] * 2


def test_a_keeper_frees_a_removed_version_that_nothing_rests_on(make_cluster):
    job = Job(make_cluster, far=1, tensors=8)
    reader = job.reader(job.hosts[0])
    reader.fetch(job.publish())

    def kept():
        nodes = until(job.cluster.status, "the status")["nodes"]
        return next(it["usage"]["keep_memory_bytes"] for it in nodes if it["address"] == job.hosts[0].address)

    until(lambda: kept() >= job.weights.nbytes, "the host to keep the version")
    job.publish()
    job.store.remove("m", 1)
    assert within(8, lambda: kept() < job.weights.nbytes / 4)


def test_a_revert_crosses_the_link_once(make_cluster):
    job = Job(make_cluster, far=5, tensors=4)
    boxes = [np.s_[0 : 1024 - 64 * at, 64 * at :] for at in range(5)]
    readers = [job.reader(host, box) for host, box in zip(job.hosts, boxes, strict=True)]
    rule = f"ip daddr {{ {','.join(it.ip for it in job.hosts)} }} counter;"
    chain = f"chain leaving {{ type filter hook postrouting priority 0; {rule} }}"
    for host in job.stores:
        host.run("nft -f -", f"table ip count {{\n{chain}\n}}\n")

    def crossed():
        return sum(int(it.run("nft list table ip count").split("bytes")[1].split()[0]) for it in job.stores)

    def cost(version):
        before = crossed()
        fetch_all(readers, version=version)
        return crossed() - before

    cost(job.publish())
    forward = min(cost(job.publish(every=19)) for _ in range(2))
    assert cost(job.store.revert("m", 2)) < 2 * forward
