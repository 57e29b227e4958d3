"""Nodes whose disks come late, or have no room left."""

import contextlib
import shutil
import signal
from http.client import HTTPConnection

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Host, publish, shell, until, within


def readiness(host: Host) -> int | None:
    with contextlib.closing(HTTPConnection(host.ip, 7480, timeout=PATIENCE)) as connection:
        with contextlib.suppress(ConnectionError):
            connection.request("GET", "/readyz")
            return connection.getresponse().status
        return None


def test_a_store_that_returns_empty_at_once_is_ready_only_when_it_has_its_copies(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store = cluster.hosts[1]
    store.flags = ["--http", f"{store.ip}:7480"]
    publish(cluster.up().connect(), "m", 1)
    store.stop(signal.SIGTERM)
    shutil.rmtree(store.folder)
    store.start()
    until(lambda: readiness(store) == 200, "the store to be ready")
    assert list(store.folder.glob("extents/*"))


@pytest.mark.parametrize("line", ["h1 tmpfs nofail 0 0", "link/h1/extents tmpfs"], ids=["folder", "extents"])
def test_a_new_node_refuses_a_mount_point_whose_disk_is_planned_and_absent(make_cluster, line):
    cluster = make_cluster(["voter", "store"])
    store, table = cluster.hosts[1], cluster.folder / "fstab"
    shell(f"mkdir -m 700 {store.folder} {store.folder}/extents; ln -s . {cluster.folder}/link")
    table.write_text(f"none {cluster.folder}/{line}\n")
    shell(f"mount --bind {table} /etc/fstab")
    store.start()
    assert store.node.wait(PATIENCE) != 0
    assert "isn't mounted" in store.log.read_text()

    shell(f"mount -t tmpfs -o mode=700 none {cluster.folder}/{line.split()[0]}")
    assert publish(cluster.up().connect(), "m", 1) == 1


def test_a_store_whose_disk_has_turned_read_only_is_named_and_is_not_ready(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store, extents = cluster.hosts[1], cluster.hosts[1].folder / "extents"
    shell(f"mkdir -m 700 {store.folder} {extents}; mount -t tmpfs -o mode=700 none {extents}")
    store.flags = ["--http", f"{store.ip}:7480"]
    client = cluster.up().connect()
    until(lambda: readiness(store) == 200, "the store to be ready")
    shell(f"mount -o remount,bind,ro {extents}")
    commit = client.writer("m", [reshard.Shard("w", np.zeros(8))], timeout=PATIENCE).publish()
    until(lambda: "Read-only file system" in str(cluster.status().get("problems")), "the disk to be named")
    assert readiness(store) == 503

    shell(f"mount -o remount,bind,rw {extents}")
    assert commit.wait(timeout=PATIENCE) == 1
    until(lambda: readiness(store) == 200, "the store to be ready again")


@known_bug("stores-on-empty-mount-points")
def test_a_version_outlasts_disks_that_are_mounted_after_its_commit(make_cluster):
    cluster = make_cluster(["voter", "store", "store"])
    stores = cluster.of("store")

    def restart_after(command: str) -> None:
        for store in stores:
            store.stop(signal.SIGTERM)
            shell(command.format(store.folder))
            store.start()

    for store in stores:
        shell(f"mkdir -m 700 {store.folder} {store.folder}.disk")
        shell(f"mount --bind {store.folder}.disk {store.folder}")
    cluster.up()
    assert cluster.cli("drain", cluster.hosts[0].address).returncode == 0
    restart_after("umount {0}")
    client = cluster.connect()
    publish(client, "m", 1)
    restart_after("mount --bind {0}.disk {0}")
    assert client.get("m", "w", timeout=20)[0] == 1


@known_bug("full-disk-stops-voter-and-store")
def test_a_store_runs_on_when_its_voter_cannot_write(make_cluster):
    cluster = make_cluster(["voter"] * 3, founders=[1, 2])
    victim = cluster.hosts[0]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: len(cluster.status().get("voters", [])) == 3, "three voters")
    shell(f"! cat /dev/zero >{victim.folder}/filler")
    for number in range(200):
        publish(client, f"m{number}", number, meta={"padding": "x" * 30_000})
        if victim.node.poll() is not None:
            break
    assert not within(2, lambda: victim.node.poll() is not None)
