"""Copies of nodes' folders never harm the cluster that they came from."""

import shutil
import signal

import pytest

from .rig import PATIENCE, Remote, publish, until


def copy(host, to):
    """Copy a node's folder while it is stopped, and call that a backup."""
    host.stop(signal.SIGTERM)
    to.role = host.role
    to.restore(host.folder)


def move(host, to):
    host.stop(signal.SIGTERM)
    to.role = host.role
    to.folder.mkdir()
    named = host.cluster.offline("folder-id", to.folder).stdout.strip()
    assert host.cluster.offline("retire", "--dir", host.folder, "--to-id", named).returncode == 0
    shutil.copytree(host.folder, to.folder, dirs_exist_ok=True)
    to.format("--moved")


def assert_refused(host, original):
    assert host.node.wait(PATIENCE) != 0
    assert f'already runs at "{original.address}"' in host.log.read_text()
    host.stop()


def give_own_url(cluster, hosts):
    secret = (cluster.folder / "node.url").read_text().split("@")[0]
    (cluster.folder / "trial.url").write_text(f"{secret}@{','.join(it.address for it in hosts)}")
    for host in hosts:
        host.url_file = cluster.folder / "trial.url"


def test_copies_of_running_voters_are_refused(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3).up()
    real, spare, store = cluster.hosts[:3], cluster.hosts[3:], cluster.connect()
    for host, to in zip(real, spare, strict=True):
        copy(host, to)
        cluster.up([host])
    give_own_url(cluster, spare)
    for host in spare:
        host.start()
    for host, original in zip(spare, real, strict=True):
        assert_refused(host, original)
    assert publish(store, "m", 7) == 1
    assert {it["address"] for it in until(cluster.status, "a status")["voters"]} == {
        it.address for it in real
    }


@pytest.mark.parametrize("role", ["store", "voter"])
def test_a_node_that_has_moved_keeps_its_id_when_its_old_host_returns(make_cluster, role):
    cluster = make_cluster(["voter", "voter", role, "bare"]).up()
    old, new = cluster.hosts[2:]
    copy(old, new)
    cluster.up([new])
    old.start()
    assert_refused(old, new)
    until(cluster.is_healthy, "a healthy cluster")
    assert publish(cluster.connect(), "m", 7) == 1


def test_a_force_on_a_backup_is_void_while_the_cluster_has_a_majority(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["store", "bare"]).up()
    host, backup, store = cluster.hosts[0], cluster.hosts[4], cluster.connect()
    copy(host, backup)
    assert publish(store, "m", 7, pin="keep") == 1
    shutil.rmtree(host.folder)
    backup.folder.rename(host.folder)
    cluster.force(host)
    host.start()
    until(lambda: "still had one" in host.log.read_text(), "the refusal")

    # This is what the refusal advises.
    host.stop(signal.SIGTERM)
    shutil.rmtree(host.folder / "catalog")
    host.format()
    cluster.up([host])
    assert store.get("m", "w", "keep", timeout=PATIENCE)[0] == 7
    assert publish(store, "m", 8) == 2


def test_a_removed_voter_that_starts_again_only_stores(make_cluster):
    cluster = make_cluster(["voter"] * 4).up()
    host = cluster.hosts[3]
    host.stop(signal.SIGTERM)
    until(lambda: cluster.cli("remove-node", host.name).returncode == 0, "the removal")
    cluster.up([host])
    assert len(until(cluster.status, "a status")["voters"]) == 3


def test_the_only_voter_leaves_its_damaged_log_although_its_url_lists_others(make_cluster):
    cluster = make_cluster(["catalog"] * 3 + ["store"] * 2).up()
    survivor = cluster.hosts[0]
    for host in cluster.of("catalog"):
        host.stop()
    cluster.force(survivor)
    cluster.up([survivor])
    survivor.stop(signal.SIGTERM)
    with (survivor.folder / "catalog/log.redb").open("r+b") as log:
        log.write(bytes(512))
    survivor.start()
    assert survivor.node.wait(PATIENCE) != 0
    assert not list(survivor.folder.glob("catalog/set-aside-*"))


def test_a_cluster_moves_by_copying_once_the_operator_vouches_for_the_copies(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["bare"] * 3).up()
    old, new = cluster.hosts[:3], cluster.hosts[3:]
    assert publish(cluster.connect(), "m", 7) == 1
    for host, to in zip(old, new, strict=True):
        move(host, to)
    give_own_url(cluster, new)
    cluster.url = f"{cluster.url.split('@')[0]}@{','.join(it.address for it in new)}"
    store = cluster.up(new).connect()
    assert store.get("m", "w", 1, timeout=PATIENCE)[0] == 7
    assert publish(store, "m", 8) == 2


@pytest.mark.parametrize("count", [1, 3])
def test_running_stores_and_their_clients_follow_when_every_voter_moves(make_cluster, count):
    cluster = make_cluster(["catalog"] * count + ["store"] * 2 + ["bare"] * count).up()
    old, new, client = cluster.of("catalog"), cluster.of("bare"), Remote(cluster.of("store")[0])
    assert publish(cluster.connect(), "m", 7) == 1
    assert client("store = reshard.connect(timeout=120)\nstore.latest('m', timeout=120)") == "1"
    for host, to in zip(old, new, strict=True):
        move(host, to)
    # Several voters need a URL to find each other.
    if count > 1:
        give_own_url(cluster, new)
    cluster.url = f"{cluster.url.split('@')[0]}@{','.join(it.address for it in new)}"
    assert publish(cluster.up(new).connect(), "m", 8) == 2
    assert client("store.latest('m', timeout=120)") == "2"


def test_a_stager_and_a_client_without_a_node_follow_a_voter_that_has_moved(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "bare", "stager"])
    # The stager can ask only the stores that were there when it last heard from the leader.
    cluster.up(cluster.of("catalog", "store")).up(cluster.of("stager"))
    old, new, client = cluster.hosts[0], cluster.hosts[3], cluster.connect()
    assert publish(client, "m", 7) == 1
    move(old, new)
    cluster.url = cluster.url.replace(old.address, new.address)
    # This waits until the stager has reported to the voter at its new address.
    cluster.up([new])
    assert client.latest("m", timeout=PATIENCE) == 1
