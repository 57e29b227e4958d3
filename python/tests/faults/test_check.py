"""`status --check`, on whose word an operator takes the next node away."""

import signal

from .rig import publish, until


def test_it_fails_while_a_voter_runs_without_its_raft(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    host = cluster.hosts[2]
    host.stop(signal.SIGTERM)
    host.role = "store"
    host.start()

    def is_named():
        assert not cluster.is_healthy()
        return any("without `--voter`" in it for it in cluster.status().get("problems", ()))

    until(is_named, "the status to name the voter")


def test_a_version_is_unreadable_once_both_its_stores_are_dead_and_unknown_while_one_starts(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    publish(cluster.connect(), "m", 1)
    for host in cluster.of("store"):
        host.stop()

    def is_unreadable():
        health = cluster.status().get("health", "unknown")
        assert health in ("unknown", "unreadable")
        return health == "unreadable"

    until(is_unreadable, "the version to be called unreadable")
    slow = cluster.of("store")[0]
    slow.start()
    until(lambda: slow.run("ss --no-header --listening --tcp"), "the store to listen")
    # As if it had a folder that takes long to read.
    slow.node.send_signal(signal.SIGSTOP)
    until(lambda: "listens" in str(cluster.status().get("problems")), "the store to be seen starting")
    assert cluster.status()["health"] == "unknown"


def test_it_exits_with_5_without_a_quorum(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    for host in cluster.hosts[:2]:
        host.stop()
    assert cluster.cli("status", "--check", timeout=3).returncode == 5
