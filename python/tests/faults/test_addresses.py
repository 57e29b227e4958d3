"""Stores that come back at each other's addresses."""

import contextlib

import numpy as np

import reshard

from .rig import PATIENCE, Remote, publish, until


def test_a_version_is_not_called_lost_while_other_stores_have_its_holders_addresses(make_cluster):
    cluster = make_cluster(["catalog"] + ["store"] * 4)
    holders, others = cluster.hosts[1:3], cluster.hosts[3:]
    store = cluster.up([cluster.hosts[0], *holders]).connect()
    publish(store, "m", 7)
    cluster.up(others)
    for host in holders + others:
        host.stop()
    for one, other in zip(holders, others, strict=True):
        one.enter, one.address, other.enter, other.address = (
            other.enter,
            other.address,
            one.enter,
            one.address,
        )
    for host in others:
        host.start()
    # Levelling may have moved the version, so that this read succeeds.
    with contextlib.suppress(reshard.Timeout):
        store.get("m", "w", timeout=20)
    for host in holders:
        host.start()
    assert np.all(store.get("m", "w", timeout=PATIENCE) == 7)


def test_a_client_connects_to_a_voter_that_starts_while_another_has_vanished(make_cluster):
    cluster = make_cluster(["catalog", "bare"])
    voter, vanished = cluster.hosts
    cluster.cut([vanished])
    client = Remote(voter)
    client.send(
        f"reshard.connect({f'{cluster.url},{vanished.address}'!r}, node=False, timeout={PATIENCE})\n1"
    )

    def has_been_refused():
        names, counts = (it.split() for it in voter.run("grep Tcp: /proc/net/snmp").splitlines())
        return int(counts[names.index("AttemptFails")])

    until(has_been_refused, "the first try")
    voter.start()
    assert client.receive() == "1"
