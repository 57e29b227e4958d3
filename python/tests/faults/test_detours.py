"""The leader reaches a store through another voter, whatever it asks and whichever way the link is broken."""

import pytest

import reshard

from .rig import PATIENCE, publish, until


def test_commits_go_on_though_the_leader_cannot_dial_a_store(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store, leader = cluster.connect(), cluster.leader()
    assert publish(store, "m", 1) == 1
    rule = f"type filter hook input priority 0; ip saddr {leader.ip} tcp dport 7400 drop;"
    cluster.of("store")[0].run("nft -f -", f"table ip wall {{ chain i {{ {rule} }}; }}")
    assert publish(store, "m", 2) == 2


def test_an_order_to_archive_reaches_a_store_behind_a_broken_link(make_cluster, monkeypatch):
    # Nothing listens there, and only a store that has had the order can find that out.
    bucket = {"ENDPOINT_URL": "http://127.0.0.1:9", "ALLOW_HTTP": "true", "REGION": "us-east-1"}
    for name, value in (bucket | {"ACCESS_KEY_ID": "k", "SECRET_ACCESS_KEY": "s"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    store = cluster.connect()
    cluster.cut(cluster.of("store"), [cluster.leader()])
    publish(store, "m", 1)
    store.configure("m", archive="s3://bucket/m", archive_every=1, timeout=PATIENCE)
    version = publish(store, "m", 2)

    def obstacle():
        with pytest.raises(reshard.Error) as raised:
            store.wait_archived("m", version, timeout=1)
        return str(raised.value)

    until(lambda: "127.0.0.1:9" in obstacle(), "the store to try the bucket")
