"""Every node goes back to a backup at once."""

import shutil
import signal

import pytest
from known import known_bug

from .rig import publish, until, within


@pytest.mark.parametrize(
    "as_snapshot", [False, pytest.param(True, marks=known_bug("restoring-every-node-reuses-numbers"))]
)
def test_a_cluster_that_is_restored_without_a_force_gives_no_number_again(make_cluster, as_snapshot):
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
        host.restore(host.folder.with_suffix(".backup"), as_snapshot=as_snapshot)
        host.start()
    # Waiting for a force would be right too.
    assert not within(30, cluster.is_healthy) or publish(cluster.connect(), "m", 9) > number


@pytest.mark.parametrize("roles", [["voter"] * 3, ["voter", "store"]], ids=["three", "one"])
def test_a_backup_that_is_written_over_the_folders_waits_for_a_force(make_cluster, roles):
    cluster = make_cluster(roles).up()
    voters = cluster.of("voter")
    assert publish(cluster.connect(), "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    assert publish(cluster.up().connect(), "m", 8) == 2
    for host in cluster.hosts:
        host.stop()
    for host in cluster.hosts:
        shutil.copytree(host.folder.with_suffix(".backup"), host.folder, dirs_exist_ok=True)
        host.start()
    until(lambda: all("A copy may lack commits" in it.log.read_text() for it in voters), "the refusals")
    assert not cluster.status()

    for host in voters:
        host.stop(signal.SIGTERM)
    for host in voters[1:]:
        shutil.rmtree(host.folder / "catalog")
    assert cluster.offline("force-majority", "--dir", voters[0].folder).returncode == 0
    assert publish(cluster.up(voters).connect(), "m", 9) == 10**12 + 1
