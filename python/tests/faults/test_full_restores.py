"""Every node goes back to a backup at once."""

import shutil
import signal

from known import known_bug

from .rig import publish, within


@known_bug("restoring-every-node-reuses-numbers")
def test_a_cluster_that_is_restored_without_a_force_gives_no_number_again(make_cluster):
    cluster = make_cluster(["voter"] * 3).up()
    assert publish(cluster.connect(), "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    number = publish(cluster.up().connect(), "m", 8)
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        shutil.rmtree(host.folder)
        host.folder.with_suffix(".backup").rename(host.folder)
        host.start()
    # Waiting for a force would be right too.
    assert not within(30, cluster.is_healthy) or publish(cluster.connect(), "m", 9) > number
