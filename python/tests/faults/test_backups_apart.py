"""Backups that run on spare hosts, behind a firewall."""

import contextlib
import signal

import pytest

import reshard

from .rig import Remote, publish, until
from .test_copied_folders import copy, give_own_url


def start_apart(cluster, spare) -> Remote:
    """Start the copies with a URL that lists only them. Returns a client behind their firewall."""
    give_own_url(cluster, spare)
    for host in spare:
        host.start()
    url = f"{cluster.url.split('@')[0]}@{','.join(it.address for it in spare)}"
    client = Remote(spare[0])
    client(f"connect = lambda: reshard.connect({url!r}, node=False, timeout=30)\nNone")
    return client


def answers(url: str, seconds: float) -> bool:
    with contextlib.suppress(reshard.Timeout, reshard.Unavailable):
        return reshard.connect(url, node=False, timeout=seconds).latest("m", timeout=seconds) is not None
    return False


@pytest.mark.parametrize("as_snapshot", [False, True])
def test_copies_out_of_reach_give_the_originals_numbers_only_if_they_are_disk_images(
    make_cluster, as_snapshot
):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3).up()
    real, spare, store = cluster.hosts[:3], cluster.hosts[3:], cluster.connect()
    assert publish(store, "m", 7) == 1
    for host in real:
        host.stop(signal.SIGTERM)
    for host, to in zip(real, spare, strict=True):
        to.role = host.role
        to.restore(host.folder, as_snapshot=as_snapshot)
    cluster.up(real)
    number = publish(store, "m", 8)
    cluster.cut(spare, real)
    client = start_apart(cluster, spare)
    writer = "connect().writer('m', [reshard.Shard('w', np.full(1024, 9, np.int32))], timeout=30)"
    assert (client(f"{writer}.publish().wait(timeout=30)") == str(number)) == as_snapshot


def test_a_forced_copy_within_reach_does_not_stop_two_of_three_voters(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"]).up()
    real, spare = cluster.hosts[:3], cluster.hosts[3:]
    assert publish(cluster.connect(), "m", 7) == 1
    copy(real[0], spare[0])
    cluster.up(real[:1])
    heal = cluster.cut(spare, real)
    cluster.force(spare[0])
    start_apart(cluster, spare)
    until(lambda: "no node with an original folder" in spare[0].log.read_text(), "the copy to wait")
    real[0].stop()
    until(lambda: answers(cluster.url, 5), "the two real voters to go on")
    heal()

    def has_given_way():
        assert answers(cluster.url, 10), "the real catalog has stopped"
        return "still had one" in spare[0].log.read_text()

    until(has_given_way, "the copy to give way")
    assert publish(cluster.connect(), "m", 8) == 2
