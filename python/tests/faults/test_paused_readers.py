"""A reader that can't renew its own hold."""

import signal

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, until, within


def test_a_paused_reader_keeps_its_version_when_its_node_dies(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    store, host = cluster.connect(), cluster.hosts[2]
    store.configure("m", retain=1, timeout=30)
    assert publish(store, "m", 7) == 1
    holder = Remote(host)
    assert holder("held = reshard.connect(timeout=60).hold('m', timeout=60)\nheld.version") == "1"
    holder.process.send_signal(signal.SIGSTOP)
    assert publish(store, "m", 8) == 2
    until(lambda: [it["version"] for it in cluster.status().get("holds", ())] == [1], "the hold")
    host.stop()
    assert not within(45, lambda: 1 not in store.versions("m", timeout=30)), "the held version was deleted"


@known_bug("paused-reader-leaves-the-list")
@pytest.mark.parametrize("role", ["stager", "bare"])
def test_a_wait_for_all_readers_does_not_pass_over_a_paused_one(make_cluster, role):
    cluster = make_cluster(["voter"] * 3 + [role]).up()
    store, host, out = cluster.connect(), cluster.hosts[3], np.zeros(1024, np.int32)
    publish(store, "m", 7)
    paused, running = Remote(host), store.reader("m", [reshard.Shard("w", out)])
    paused("reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1024, np.int32))])\n0")
    assert paused("reader.fetch()") == "1"
    assert running.fetch(publish(store, "m", 8), timeout=PATIENCE) == 2
    store.wait_applied("m", 1, count=1, timeout=PATIENCE)
    paused.process.send_signal(signal.SIGSTOP)
    (host if role == "stager" else cluster.leader()).stop()
    with pytest.raises(reshard.Timeout):
        store.wait_applied("m", 2, timeout=50)
