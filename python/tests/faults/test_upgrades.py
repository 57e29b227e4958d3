"""Opening an old cluster, and whom `reshard upgrade` knows of."""

import signal

from known import known_bug

from .rig import HERE, PATIENCE, Remote, shell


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


def test_a_cluster_of_release_0_5_is_raised_before_it_answers(make_cluster):
    cluster = make_cluster(["voter", "store"])
    # The folders and URLs of an empty cluster at feature level 1.
    shell(f"cd {cluster.folder} && rm -r h0 && tar -xzf {HERE}/cluster-of-0.5.tar.gz --no-same-owner")
    cluster.url = (cluster.folder / "admin.url").read_text().strip()
    for host in cluster.hosts:
        host.pass_for_snapshot()
    assert "at feature level 3." in cluster.up().cli("upgrade").stdout
