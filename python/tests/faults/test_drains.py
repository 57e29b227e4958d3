"""Drains that have nothing to move, or can't finish."""

import signal
from concurrent.futures import ThreadPoolExecutor

from .rig import PATIENCE, publish, until


def test_a_voter_without_a_store_is_drained_at_once_and_the_last_two_stores_never(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    ran = cluster.cli("drain", "h0", timeout=PATIENCE)
    assert (ran.returncode, "nothing to drain" in ran.stdout) == (0, True), ran
    ran = cluster.cli("drain", "h1", timeout=PATIENCE)
    assert (ran.returncode, "add a store" in ran.stderr) == (4, True), ran
    assert publish(cluster.connect(), "m", 1) == 1


def test_a_drain_that_is_undone_meanwhile_does_not_say_drained(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"]).up()
    # The only spare store has no room for the version, so the drain can't finish.
    spare = cluster.hosts[3]
    spare.stop(signal.SIGTERM)
    publish(cluster.connect(), "m", 1, size=4 << 20)
    spare.flags = ["--disk", "1MiB"]
    cluster.up([spare])
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.cli, "drain", "h1", timeout=PATIENCE)
        until(lambda: any(it["draining"] for it in cluster.status().get("nodes", ())), "the drain to begin")
        assert cluster.cli("drain", "h1", "--undo", timeout=PATIENCE).returncode == 0
        assert drain.result().returncode == 4, drain.result()


def test_a_drain_does_not_count_on_a_store_that_was_just_killed(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"]).up()
    cluster.hosts[3].stop()
    cluster.cli("drain", "h1", timeout=5)
    assert not any(it["draining"] for it in until(cluster.status, "a status")["nodes"])
