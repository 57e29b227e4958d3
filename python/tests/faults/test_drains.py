"""Drains that have nothing to move, or can't finish."""

import shutil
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
    # The only spare store can't reach the version, so the drain can't finish.
    spare = cluster.hosts[3]
    spare.stop(signal.SIGTERM)
    publish(cluster.connect(), "m", 1, size=4 << 20)
    cluster.cut([spare], cluster.hosts[1:3])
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


def test_a_drained_store_that_goes_on_as_a_stager_can_be_stopped_for_good(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"]).up()
    voter, host = cluster.hosts[0], cluster.hosts[3]
    publish(cluster.connect(), "m", 1)
    assert cluster.cli("drain", host.name, timeout=PATIENCE).returncode == 0
    host.stop(signal.SIGTERM)
    host.role = "stager"
    cluster.up([host])
    until(
        lambda: not any(it["draining"] for it in until(cluster.status, "a status")["nodes"]),
        "its store to go",
    )
    host.stop(signal.SIGTERM)
    # A new leader knows only what the catalog says.
    voter.stop(signal.SIGTERM)
    cluster.up([voter])
    assert host.address not in [it["address"] for it in until(cluster.status, "a status")["nodes"]]


def test_a_store_that_was_drained_as_a_stager_is_removed_like_any_other(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "store"]).up()
    host = cluster.hosts[3]

    def is_listed(**facts):
        nodes = until(cluster.status, "a status")["nodes"]
        return any(facts.items() <= it.items() for it in nodes if it["address"] == host.address)

    host.stop(signal.SIGTERM)
    host.role = "stager"
    cluster.up([host])
    ran = cluster.cli("drain", host.name, timeout=PATIENCE)
    assert ran.returncode == 0, ran
    until(lambda: is_listed(draining=False), "its store to go")
    host.stop()
    until(lambda: is_listed(alive=False), "its death")
    ran = cluster.cli("remove-node", host.name, timeout=PATIENCE)
    assert ran.returncode == 0, ran


def test_a_host_that_dies_soon_after_a_new_disk_is_removed_by_its_name(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    host = cluster.hosts[2]

    def its_stores():
        nodes = until(cluster.status, "a status")["nodes"]
        return [it for it in nodes if it["address"] == host.address and it["store"]]

    # Its old self stays listed while no store has room for its copy.
    store = cluster.connect()
    publish(store, "m", 1, size=4 << 20)
    host.stop()
    shutil.rmtree(host.folder)
    host.flags = ["--disk", "1MiB"]
    host.start()
    until(lambda: len(its_stores()) == 2, "its new self")
    assert "could be any of" in cluster.cli("remove-node", host.name).stderr
    host.stop()
    until(lambda: not any(it["alive"] for it in its_stores()), "its death")
    assert "still holds" in cluster.cli("remove-node", host.name).stderr

    assert cluster.cli("rm", "m").returncode == 0
    until(lambda: cluster.cli("remove-node", host.name).returncode == 0, "the removal")
    assert its_stores() == []
