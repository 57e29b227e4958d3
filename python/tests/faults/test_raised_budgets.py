"""Restarting full stores in turn, each with a larger budget."""

import signal

import pytest

import reshard

from .rig import publish, until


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
