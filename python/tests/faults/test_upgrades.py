"""Whom `reshard upgrade` knows of."""

import signal

from known import known_bug

from .rig import PATIENCE, Remote


@known_bug("finish-misses-a-cut-off-client", AssertionError, "it is missing")
def test_an_idle_client_that_was_paused_over_a_restart_is_listed(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    voter, client = cluster.hosts[0], Remote(cluster.hosts[1])
    assert client(f"store = reshard.connect(node=False)\nstore.latest('m', timeout={PATIENCE})") == "None"
    client.process.send_signal(signal.SIGSTOP)
    voter.stop()
    listed = cluster.up([voter]).cli("upgrade", timeout=PATIENCE).stdout
    assert "feature level" in listed
    assert f":{client.process.pid} " in listed, "it is missing"
