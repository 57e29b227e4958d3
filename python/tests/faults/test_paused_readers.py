"""A reader that can't renew its own hold."""

import signal

from .rig import Remote, publish, until, within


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
