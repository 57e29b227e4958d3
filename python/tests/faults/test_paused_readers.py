"""A reader that can't report its own version."""

import signal

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, publish, until


def open_reader(host, name: str) -> Remote:
    remote, shards = Remote(host), "[reshard.Shard('w', np.zeros(1024, np.int32))]"
    assert remote(f"reader = reshard.connect().reader('m', {shards}, name={name!r})\nreader.fetch()") == "1"
    return remote


def names(store) -> list[str]:
    return [it.name for it in store.readers("m", timeout=PATIENCE)]


def assert_waits_for_paused(store, version: int) -> None:
    """Of two readers, only the running one confirms, and the other holds the wait up until it runs again."""
    assert store.wait_applied("m", version, count=1, timeout=PATIENCE) == ["running"]
    for among in {"count": 2}, {"names": ["paused", "running"]}:
        with pytest.raises(reshard.Timeout) as caught:
            store.wait_applied("m", version, timeout=1, **among)
        assert "paused" not in caught.value.confirmed


@pytest.mark.parametrize("role", ["stager", "bare"])
def test_a_wait_does_not_pass_over_a_paused_reader_whose_node_or_leader_dies(make_cluster, role):
    cluster = make_cluster(["voter"] * 3 + [role]).up()
    store, host, out = cluster.connect(), cluster.hosts[3], np.zeros(1024, np.int32)
    publish(store, "m", 7)
    paused, running = (
        open_reader(host, "paused"),
        store.reader("m", [reshard.Shard("w", out)], name="running"),
    )
    assert running.fetch(timeout=PATIENCE) == 1
    store.wait_applied("m", 1, count=2, timeout=PATIENCE)
    paused.process.send_signal(signal.SIGSTOP)
    (host if role == "stager" else cluster.leader()).stop()
    assert_waits_for_paused(store, 1)
    paused.process.send_signal(signal.SIGCONT)
    assert store.wait_applied("m", 1, count=2, timeout=PATIENCE) == ["paused", "running"]


def test_a_wait_does_not_pass_over_a_paused_reader_that_a_forced_voter_never_knew(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2 + ["bare"]).up()
    store, leader, voters = cluster.connect(), cluster.leader(), cluster.of("catalog")
    survivor = next(it for it in voters if it is not leader)
    publish(store, "m", 7)
    survivor.stop()
    paused = open_reader(cluster.hosts[5], "paused")
    paused.process.send_signal(signal.SIGSTOP)
    for voter in voters:
        voter.stop()
    cluster.force(survivor)
    store = cluster.up([survivor]).connect()
    version = publish(store, "m", 8)
    running = store.reader("m", [reshard.Shard("w", np.zeros(1024, np.int32))], name="running")
    assert running.fetch(version, timeout=PATIENCE) == version
    assert_waits_for_paused(store, version)


def test_a_reader_that_is_killed_with_its_node_leaves_the_list_though_a_neighbour_runs_on(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    publish(store, "m", 7)
    killed, _running = open_reader(host, "killed"), open_reader(host, "running")
    store.wait_applied("m", 1, count=2, timeout=PATIENCE)
    host.node.send_signal(signal.SIGSTOP)
    killed.process.kill()
    host.stop()
    assert store.wait_applied("m", 1, names=["running"], timeout=PATIENCE) == ["running"]
    until(lambda: names(store) == ["running"], "the dead reader to leave")
