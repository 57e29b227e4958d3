"""Every node goes back to a backup at once."""

import shutil
import signal

import pytest
from known import known_bug

from .rig import PATIENCE, publish, until, within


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


def restore_and_force(cluster, *, keeps_seen: bool) -> None:
    """The steps of the guide."""
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        seen = {it: it.read_bytes() for it in host.folder.glob("seen*") if keeps_seen}
        host.restore(host.folder.with_suffix(".backup"))
        for path, kept in seen.items():
            path.write_bytes(kept)

    def end(host):
        ran = cluster.offline("force-majority", "--dir", host.folder, "--dry-run")
        return [int(it) for it in ran.stdout.split()[1::2]]

    *others, newest = sorted(cluster.hosts, key=end)
    for host in others:
        shutil.rmtree(host.folder / "catalog")
    assert cluster.offline("force-majority", "--dir", newest.folder).returncode == 0
    cluster.up([*others, newest])


@pytest.mark.parametrize(
    "keeps_seen", [True, pytest.param(False, marks=known_bug("second-restore-reuses-numbers"))]
)
def test_a_backup_that_is_restored_twice_keeps_its_last_commit_and_gives_no_number_again(
    make_cluster, keeps_seen
):
    cluster = make_cluster(["voter"] * 3).up()
    cluster.hosts[0].stop(signal.SIGTERM)
    with cluster.connect() as store:
        assert publish(store, "m", 7) == 1
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
        shutil.copytree(host.folder, host.folder.with_suffix(".backup"))
    for era in 1, 2:
        restore_and_force(cluster, keeps_seen=keeps_seen)
        with cluster.connect() as store:
            assert store.get("m", "w", 1, timeout=PATIENCE)[0] == 7
            assert publish(store, "m", era) == era * 10**12 + 1
