"""Faults of several voters at once."""

import contextlib
import shutil
import signal

import pytest

import reshard

from .rig import PATIENCE, publish, until, within


def latest(cluster):
    """What a new client is told, or None if the catalog doesn't answer."""

    def ask():
        with contextlib.suppress(reshard.Timeout, reshard.Unavailable):
            return reshard.connect(cluster.url, node=False, timeout=5).latest("m", timeout=5)

    return within(20, ask)


def test_three_voters_wait_if_one_restarts_while_another_is_down_and_go_on_when_that_is_back(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    assert publish(cluster.connect(), "m", 7) == 1
    down, restarted = cluster.hosts[:2]
    down.stop()
    restarted.stop()
    restarted.start()
    assert latest(cluster) is None
    down.start()
    assert cluster.connect().latest("m", timeout=PATIENCE) == 1


def test_three_voters_wait_for_a_force_after_a_lost_disk_and_a_restart_and_lose_nothing(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    assert publish(cluster.connect(), "m", 7) == 1
    survivor = cluster.leader()
    wiped, restarted = [it for it in cluster.hosts if it is not survivor]
    for host in wiped, restarted:
        host.stop()
    shutil.rmtree(wiped.folder)
    for host in wiped, restarted:
        host.start()
    assert latest(cluster) is None
    for host in cluster.hosts:
        host.stop()
    cluster.force(survivor)
    # As the guide says, a voter that was left out goes on as a store.
    for log in restarted.folder.glob("catalog/log.*"):
        log.unlink()
    restarted.role = "store"
    for host in survivor, restarted:
        host.start()
    until(cluster.status, "the forced catalog")
    assert cluster.connect().get("m", "w", 1, timeout=PATIENCE)[0] == 7


@pytest.mark.parametrize("as_snapshot", [False, True])
def test_restored_voters_give_no_old_latest_while_every_store_is_down(make_cluster, as_snapshot):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, voters = cluster.connect(), cluster.of("catalog")
    assert publish(store, "m", 7) == 1
    for host in voters:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    cluster.up(voters)
    assert publish(store, "m", 8) == 2
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in voters:
        host.restore(host.folder.with_suffix(".backup"), as_snapshot=as_snapshot)
        host.start()
    assert latest(cluster) in (None, 2)


def test_a_copy_and_a_snapshot_give_no_old_latest_while_every_store_is_down(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    copied, imaged, behind = cluster.of("catalog")
    assert publish(cluster.connect(), "m", 7) == 1
    for host in copied, imaged, behind:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    cluster.up([copied, imaged, behind])
    behind.stop(signal.SIGTERM)
    assert publish(cluster.connect(), "m", 8) == 2
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in copied, imaged:
        host.restore(host.folder.with_suffix(".backup"), as_snapshot=host is imaged)
    for host in copied, imaged, behind:
        host.start()
    assert latest(cluster) in (None, 2)


def test_restarted_voters_say_which_stores_they_wait_for_and_go_on_with_one(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store = cluster.hosts[-1]
    assert publish(cluster.connect(), "m", 7) == 1
    for host in reversed(cluster.hosts):
        host.stop(signal.SIGTERM if host is store else signal.SIGKILL)
    for host in cluster.of("catalog"):
        host.start()

    def names_the_store():
        ran = cluster.cli("status", timeout=2)
        assert ran.returncode != 0, "the catalog answers"
        return store.address in ran.stderr

    until(names_the_store, "the reason")
    store.start()
    assert cluster.connect().latest("m", timeout=PATIENCE) == 1


def test_a_wiped_founder_whose_url_names_only_itself_joins_again(make_cluster):
    cluster = make_cluster(["voter"] * 3, founders=[0]).up()
    founder = cluster.hosts[0]
    cluster.url += "".join(f",{it.address}" for it in cluster.hosts[1:])

    def seats():
        return {it["id"] for it in cluster.status().get("voters", ()) if it["voting"]}

    until(lambda: len(seats()) == 3 and cluster.is_healthy(), "three voters")
    before = until(seats, "the seats")
    founder.stop()
    shutil.rmtree(founder.folder)
    founder.start()
    until(lambda: len(seats() - before) == 1 and cluster.is_healthy(), "its successor")
