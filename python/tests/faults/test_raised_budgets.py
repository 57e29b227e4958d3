"""Restarting full stores in turn, each with a larger budget."""

import signal

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, publish, until


def test_the_check_passes_between_the_restarts(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"], ["--disk", "24MiB"]).up()
    store, (first, second) = cluster.connect(), cluster.of("store")
    with pytest.raises(reshard.Full):
        for step in range(100):
            publish(store, f"m{step}", step, size=1 << 20)

    def may_restart():
        return cluster.cli("status", "--check-restart").returncode == 0

    until(lambda: "FULL" in cluster.cli("status").stdout, "the leader to hear of it")
    assert not cluster.is_healthy()
    until(may_restart, "the first restart")
    cluster.flags = ["--disk", "1GiB"]
    for host in first, second:
        host.stop(signal.SIGTERM)
        until(lambda: not may_restart(), "the check to fail")
        host.start()
        until(may_restart, "the next restart")
    until(cluster.is_healthy, "a healthy cluster")


def test_it_passes_while_copies_wait_for_room_in_another_rack(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    for host, rack, mib in zip(cluster.of("store"), "aab", [200, 200, 16], strict=True):
        host.flags = ["--rack", rack, "--disk", f"{mib}MiB"]
    store, weights = cluster.up().connect(), np.zeros(2 << 20, np.uint8)
    store.configure("m", retain=100)
    with store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE) as writer:
        for step in range(12):
            weights[:] = np.random.default_rng(step).integers(0, 256, weights.size, np.uint8)
            commit = writer.publish()
            commit.wait(saved=False, timeout=PATIENCE)
        assert "two copies in one rack" in cluster.cli("status").stdout
        until(lambda: cluster.cli("status", "--check-restart").returncode == 0, "the restart")
        assert not cluster.is_healthy()
        full = cluster.of("store")[-1]
        full.stop(signal.SIGTERM)
        full.flags[-1] = "200MiB"
        full.start()
        commit.wait(timeout=PATIENCE)
    until(cluster.is_healthy, "a healthy cluster")


def test_it_passes_while_third_copies_wait_for_room(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"])
    stores = cluster.of("store")
    for host, mib in zip(stores, [200, 200, 8], strict=True):
        host.flags = ["--disk", f"{mib}MiB"]
    store, random = cluster.up().connect(), np.random.default_rng(0)
    weights = random.integers(0, 256, 2 << 20, np.uint8)
    store.configure("m", retain=100, copies=3)

    def may_restart():
        return cluster.cli("status", "--check-restart", timeout=PATIENCE).returncode == 0

    def is_settled():
        status = cluster.next_status()
        return not status["unsaved"] or status.get("third_copies_without_room")

    writer = store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    while not cluster.next_status()["unsaved"]:
        weights[::8] = random.integers(0, 256, weights[::8].size, np.uint8)
        commit = writer.publish()
        commit.wait(saved=False, timeout=PATIENCE)
        may_restart()  # Has the saving begin.
        until(is_settled, "the version to be saved, or its third copy to be refused")
    until(lambda: "has no room for third copies" in cluster.cli("status").stdout, "the store to be named")
    assert not cluster.is_healthy()
    for host in stores:
        until(may_restart, "the next restart")
        host.stop(signal.SIGTERM)
        until(lambda: not may_restart(), "the check to fail")
        host.flags[-1] = "200MiB"
        host.start()
    until(may_restart, "the last store to catch up")
    assert cluster.next_status()["extents_without_a_third_copy"] == 0
    commit.wait(timeout=PATIENCE)
    until(cluster.is_healthy, "a healthy cluster")
