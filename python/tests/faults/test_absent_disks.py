"""Nodes whose disks are empty, read-only, or have no room left."""

import contextlib
import itertools
import shutil
import signal
from http.client import HTTPConnection

import numpy as np

import reshard

from .rig import PATIENCE, Host, publish, shell, until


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
    assert list(store.folder.glob("extents/*.extent"))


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


def test_a_stopping_store_saves_its_memory_after_a_passing_error(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    _, store, partner = cluster.hosts
    extents = store.folder / "extents"
    shell(f"mkdir -m 700 {store.folder} {extents}; mount -t tmpfs -o mode=700 none {extents}")
    client = cluster.up().connect()
    client.configure("m", durability="memory")
    publish(client, "m", 1)
    shell(f"mount -o remount,bind,ro {extents}")
    partner.stop()
    store.node.terminate()
    until(lambda: "can't save" in store.log.read_text(), "the error")
    shell(f"mount -o remount,bind,rw {extents}")
    store.node.wait(PATIENCE)
    assert list(extents.glob("*.extent"))
    assert cluster.up([store, partner]).connect().get("m", "w", timeout=PATIENCE)[0] == 1


def fill_until_its_voter_fails(victim, client):
    pins = itertools.count()

    def has_failed():
        shell(f"! cat /dev/zero >>{victim.folder}/filler")
        for number in itertools.islice(pins, 50):
            client.pin("m", 1, f"p{number:0200}", timeout=PATIENCE)
        return "cannot write the Raft log" in victim.log.read_text()

    until(has_failed, "the voter to fail")


def test_a_store_runs_on_when_its_voter_cannot_write(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"], founders=[1, 2])
    victim, partner = cluster.hosts[0], cluster.hosts[3]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    until(cluster.is_healthy, "a healthy cluster")
    publish(client, "m", 7)
    fill_until_its_voter_fails(victim, client)
    until(lambda: victim.address in str(cluster.status().get("problems")), "the status to name it")
    partner.stop()
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 7
    assert victim.node.poll() is None

    (victim.folder / "filler").unlink()
    cluster.up([partner])
    assert publish(client, "m", 8) == 2


def test_a_voter_returns_with_little_room_and_its_node_keeps_its_versions_in_memory(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"], founders=[1, 2])
    victim, partner = cluster.hosts[0], cluster.hosts[3]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=128m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    client.configure("m", durability="memory")
    publish(client, "m", 7, size=4 << 20)
    fill_until_its_voter_fails(victim, client)
    partner.stop()

    shell(f"truncate -s -8M {victim.folder}/filler")
    until(lambda: "has room, so" in victim.log.read_text(), "the voter to start")
    assert (client.get("m", "w", timeout=PATIENCE) == 7).all()
    # The catalog now needs the voter that has returned.
    cluster.hosts[1].stop()
    client.configure("m", retain=7, timeout=PATIENCE)
    assert victim.log.read_text().count("the node has started") == 1
    assert (client.get("m", "w", timeout=PATIENCE) == 7).all()
