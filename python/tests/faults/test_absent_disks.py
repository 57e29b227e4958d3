"""Nodes whose disks come late, or have no room left."""

import contextlib
import itertools
import shutil
import signal
from http.client import HTTPConnection

import numpy as np
import pytest
from known import known_bug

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


@pytest.mark.parametrize("place", ["", "/catalog"], ids=["folder", "catalog"])
def test_a_voter_refuses_its_old_folder_below_a_disk_that_is_planned_and_absent(make_cluster, place):
    cluster = make_cluster(["voter", "store"]).up()
    voter, table, disk = cluster.hosts[0], cluster.folder / "fstab", cluster.folder / "disk"
    publish(cluster.connect(), "m", 1)
    voter.stop(signal.SIGTERM)
    shell(f"mkdir {disk}; mount -t tmpfs none {disk}; cp -a {voter.folder}{place}/. {disk}")
    shell(f"rm -f {disk}/log.origin {disk}/catalog/log.origin")
    table.write_text(f"none {voter.folder}{place} tmpfs nofail 0 0\n")
    shell(f"mount --bind {table} /etc/fstab")
    voter.start()
    until(lambda: voter.node.poll() is not None, "a refusal")
    assert "isn't mounted" in voter.log.read_text()

    shell(f"mount --bind {disk} {voter.folder}{place}")
    assert publish(cluster.up([voter]).connect(), "m", 2) == 2


def test_a_folder_of_another_file_system_is_no_subvolume_of_the_same_name(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store, table, disk = cluster.hosts[1], cluster.folder / "fstab", cluster.folder / "system"
    store.folder = disk / "node"
    shell(f"mkdir {disk}; mount -t tmpfs none {disk}; mkdir -m 700 {store.folder}")
    table.write_text(f"UUID=1 {store.folder} btrfs subvol=node,nofail 0 0\n")
    shell(f"mount --bind {store.folder} {store.folder}; mount --bind {table} /etc/fstab")
    store.start()
    until(lambda: store.node.poll() is not None or "has started" in store.log.read_text(), "its start")
    assert "isn't mounted" in store.log.read_text()


def test_a_folder_that_is_bound_onto_itself_meets_only_a_plan_for_just_that(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store, table = cluster.hosts[1], cluster.folder / "fstab"
    table.write_text(f"none {store.folder} tmpfs nofail 0 0\n")
    shell(f"mkdir -m 700 {store.folder}; mount --bind {store.folder} {store.folder}")
    shell(f"mount --bind {table} /etc/fstab")
    store.start()
    assert store.node.wait(PATIENCE) != 0
    assert "isn't mounted" in store.log.read_text()

    table.write_text(f"{store.folder} {store.folder} none bind,nodev,nosuid 0 0\n")
    assert publish(cluster.up().connect(), "m", 1) == 1


LINK_IS_MISSED = known_bug("ops-link-on-a-third-file-system", certain=True)


@pytest.mark.parametrize(
    ("link", "is_below_a_disk"),
    [
        pytest.param("/extents", False, id="extents"),
        pytest.param("/extents", True, id="third", marks=LINK_IS_MISSED),
        pytest.param("", False, id="folder", marks=LINK_IS_MISSED),
    ],
)
def test_a_store_refuses_the_mount_point_of_a_disk_that_had_its_link(make_cluster, link, is_below_a_disk):
    cluster = make_cluster(["voter", "store"])
    store, small, large = cluster.hosts[1], cluster.folder / "var/small", cluster.folder / "large"
    small.parent.mkdir()
    if is_below_a_disk:
        shell(f"mount -t tmpfs none {small.parent}")
    for disk in small, large:
        shell(f"mkdir {disk}; mount -t tmpfs -o mode=700 none {disk}")
    store.folder = small / "node"
    if link:
        store.folder.mkdir(mode=0o700)
    shell(f"ln -s {large} {store.folder}{link}")
    publish(cluster.up().connect(), "m", 1)
    store.stop(signal.SIGTERM)
    shell(f"mkdir {small}.away; mount --bind {small} {small}.away; umount {small}")
    store.start()
    until(lambda: store.node.poll() is not None or cluster.is_healthy(), "a refusal or a start")
    assert "isn't mounted" in store.log.read_text()

    shell(f"mount --bind {small}.away {small}")
    assert publish(cluster.up([store]).connect(), "m", 2) == 2


def link_extents_to_a_disk(store):
    disk = store.folder.with_suffix(".disk")
    shell(f"mkdir -m 700 {store.folder} {disk}; mount -t tmpfs -o mode=700 none {disk}")
    shell(f"ln -s {disk} {store.folder}/extents")


def test_a_store_that_has_lost_its_folder_and_the_link_in_it_joins_again(make_cluster):
    cluster = make_cluster(["voter", "store"])
    link_extents_to_a_disk(store := cluster.hosts[1])
    publish(cluster.up().connect(), "m", 1)
    store.stop(signal.SIGTERM)
    shutil.rmtree(store.folder)
    store.start()
    until(lambda: store.node.poll() is not None or list(store.folder.glob("extents/*.extent")), "its repair")
    assert store.node.poll() is None


def test_a_store_refuses_the_mount_point_of_its_disk_by_any_name(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store, other_name = cluster.hosts[1], cluster.folder / "link"
    shell(f"mkdir -m 700 {store.folder}; mount -t tmpfs -o mode=700 none {store.folder}")
    publish(cluster.up().connect(), "m", 1)
    store.stop(signal.SIGTERM)
    shell(f"umount {store.folder}; ln -s {store.folder} {other_name}")
    store.folder = other_name
    store.start()
    until(lambda: store.node.poll() is not None or cluster.is_healthy(), "a refusal or a start")
    assert "isn't mounted" in store.log.read_text()


@known_bug("ops-new-disk-hides-the-link")
def test_a_store_refuses_a_new_disk_that_hides_its_link_to_last_copies(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    stores = cluster.of("store")
    for store in stores:
        link_extents_to_a_disk(store)
    publish(cluster.up().connect(), "m", 1)
    earlier = {it["id"] for it in cluster.status()["nodes"]}
    for store in stores:
        store.stop(signal.SIGTERM)
    for store in stores:
        shell(f"mount -t tmpfs -o mode=700 none {store.folder}")
        store.start()

    def is_refused():
        return any(it.node.poll() is not None for it in stores)

    def have_joined():
        alive = {it["id"] for it in cluster.status().get("nodes", ()) if it["store"] and it["ready"]}
        return len(alive - earlier) == 2

    until(lambda: is_refused() or have_joined(), "a refusal or a start")
    assert is_refused()


@known_bug("old-folders-below-unplanned-disks", certain=True)
def test_no_number_is_given_again_on_old_folders_below_disks_that_are_not_planned(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    publish(cluster.connect(), "m", 1)
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        disk = host.folder.with_suffix(".disk")
        shell(f"mkdir {disk}; mount -t tmpfs none {disk}; cp -a {host.folder}/. {disk}")
        shell(f"rm -f {disk}/catalog/log.origin; mount --bind {disk} {host.folder}")
    with cluster.up().connect() as client:
        last = publish(client, "m", 2)
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    for host in cluster.hosts:
        shell(f"umount {host.folder}")
        host.start()

    def is_refused():
        return any(it.node.poll() is not None for it in cluster.hosts)

    until(lambda: is_refused() or cluster.is_healthy(), "a refusal or a start")
    assert is_refused() or publish(cluster.connect(), "m", 3) > last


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


@pytest.mark.parametrize("place", ["", "/extents"], ids=["folder", "extents"])
def test_a_store_refuses_the_mount_point_of_its_absent_disk_and_takes_a_new_disk(make_cluster, place):
    cluster = make_cluster(["catalog", "store", "store"])
    store = cluster.hosts[1]
    point = f"{store.folder}{place}"
    shell(f"mkdir -m 700 {store.folder} {store.folder}/extents; mount -t tmpfs -o mode=700 none {point}")
    client = cluster.up().connect()
    publish(client, "m", 1)
    store.stop(signal.SIGTERM)
    shell(f"umount {point}")
    store.start()
    assert store.node.wait(PATIENCE) != 0
    assert "isn't mounted" in store.log.read_text()

    shell(f"mount -t tmpfs -o mode=700 none {point}")
    store.start()
    assert publish(client, "m", 2) == 2


@pytest.mark.parametrize("place", ["", "/extents"], ids=["folder", "extents"])
def test_a_version_outlasts_disks_that_are_mounted_over_running_stores(make_cluster, place):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    client = cluster.connect()
    publish(client, "m", 1)
    for store in cluster.of("store"):
        shell(f"mount -t tmpfs -o mode=700 none {store.folder}{place}")
    await_second_start(cluster.of("store"))
    assert client.get("m", "w", timeout=PATIENCE)[0] == 1


def test_a_stopping_store_saves_its_memory_after_a_passing_error(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    _, store, twin = cluster.hosts
    extents = store.folder / "extents"
    shell(f"mkdir -m 700 {store.folder} {extents}; mount -t tmpfs -o mode=700 none {extents}")
    client = cluster.up().connect()
    client.configure("m", durability="memory")
    publish(client, "m", 1)
    shell(f"mount -o remount,bind,ro {extents}")
    twin.stop()
    store.node.terminate()
    until(lambda: "can't save" in store.log.read_text(), "the error")
    shell(f"mount -o remount,bind,rw {extents}")
    store.node.wait(PATIENCE)
    assert list(extents.glob("*.extent"))
    assert cluster.up([store, twin]).connect().get("m", "w", timeout=PATIENCE)[0] == 1


def await_second_start(hosts):
    until(lambda: all(it.log.read_text().count("the node has started") > 1 for it in hosts), "new starts")


def test_a_version_in_memory_outlasts_disks_that_take_no_writes_at_first(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    client, stores = cluster.connect(), cluster.of("store")
    client.configure("m", durability="memory")
    publish(client, "m", 1)
    for store in stores:
        shell(f"mount -t tmpfs -o mode=700,ro none {store.folder}")
    for store in stores:
        until(lambda store=store: "cannot move the" in store.log.read_text(), "the move to fail")
        shell(f"mount -o remount,rw {store.folder}")
    await_second_start(stores)
    assert client.get("m", "w", timeout=PATIENCE)[0] == 1


def test_a_version_outlasts_disks_that_have_other_files_of_the_same_names(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    client, stores = cluster.connect(), cluster.of("store")
    publish(client, "m", 1)
    for store in stores:
        disk = store.folder.with_suffix(".disk")
        shell(f"mkdir {disk}; mount -t tmpfs -o mode=700 none {disk}")
        for file in store.folder.glob("extents/*.extent"):
            (disk / file.name).write_bytes(b"older")
        shell(f"mount --bind {disk} {store.folder}/extents")
    await_second_start(stores)
    assert client.get("m", "w", timeout=PATIENCE)[0] == 1


def test_the_only_voter_is_no_copy_once_it_has_moved_onto_its_disk(make_cluster):
    cluster = make_cluster(["voter", "store"]).up()
    voter = cluster.hosts[0]
    publish(cluster.connect(), "m", 1)
    shell(f"mount -t tmpfs -o mode=700 none {voter.folder}")
    await_second_start([voter])
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 1


def test_a_store_refuses_its_old_folder_below_its_absent_disk(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, disk = cluster.hosts[1], cluster.folder / "disk"
    store.stop(signal.SIGTERM)
    shell(f"mkdir {disk}; mount -t tmpfs none {disk}; cp -a {store.folder}/. {disk}")
    shell(f"mount --bind {disk} {store.folder}")
    publish(cluster.up([store]).connect(), "m", 1)
    until(cluster.is_healthy, "the store's heartbeats")
    store.stop(signal.SIGTERM)
    shell(f"umount {store.folder}")
    store.start()
    assert store.node.wait(PATIENCE) != 0
    assert "isn't mounted" in store.log.read_text()


def start_on(store, point):
    """Bind a folder below the host's mount point, as a container gets its volume."""
    store.stop(signal.SIGTERM)
    shell(f"umount -q {store.folder}; mkdir -p {point}; mkdir -p -m 700 {point}/volume")
    shell(f"mount --bind {point}/volume {store.folder}")
    store.start()


def with_volumes(make_cluster):
    """A cluster with one version, whose stores have disks. It comes with a third file system."""
    cluster = make_cluster(["catalog", "store", "store"])
    third = cluster.folder / "third"
    shell(f"mkdir {third}; mount -t tmpfs none {third}")
    for store in cluster.of("store"):
        shell(f"mkdir {store.folder} {store.folder}.disk; mount -t tmpfs none {store.folder}.disk")
        start_on(store, f"{store.folder}.disk")
    publish(cluster.up(cluster.of("catalog")).connect(), "m", 1)
    return cluster, third


def replace_in_turn(cluster, third):
    for store in cluster.of("store"):
        before = {
            it["id"] for it in until(cluster.status, "the status")["nodes"] if it["address"] == store.address
        }
        start_on(store, third / store.name)

        def is_replaced(before=before):
            nodes = cluster.status().get("nodes")
            return nodes and not before & {it["id"] for it in nodes} and cluster.is_healthy()

        until(is_replaced, "the old store to be dropped")


def test_two_stores_never_start_together_on_mount_points_on_a_third_file_system(make_cluster):
    cluster, third = with_volumes(make_cluster)
    stores = cluster.of("store")
    for store in stores:
        store.stop(signal.SIGTERM)
    for store in stores:
        start_on(store, third / store.name)
    (refused,) = until(lambda: [it for it in stores if it.node.poll() is not None], "a refusal")
    assert "isn't mounted" in refused.log.read_text()
    start_on(refused, f"{refused.folder}.disk")
    client = cluster.connect()
    version = publish(client, "m", 2)
    for store in stores:
        start_on(store, f"{store.folder}.disk")
    assert client.get("m", "w", version, timeout=PATIENCE)[0] == 2


def test_disks_are_replaced_in_turn_by_deeper_folders_of_new_ones(make_cluster):
    cluster, third = with_volumes(make_cluster)
    replace_in_turn(cluster, third)
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 1


@known_bug("volume-on-a-third-file-system")
def test_a_version_outlasts_disks_that_go_absent_in_turn_and_return_together(make_cluster):
    cluster, third = with_volumes(make_cluster)
    replace_in_turn(cluster, third)
    client = cluster.connect()
    version = publish(client, "m", 2)
    for store in cluster.of("store"):
        store.stop(signal.SIGTERM)
    for store in cluster.of("store"):
        start_on(store, f"{store.folder}.disk")
    assert client.get("m", "w", version, timeout=15)[0] == 2


def test_a_voter_that_is_refused_for_its_absent_disk_takes_no_seat(make_cluster):
    cluster = make_cluster(["voter"] * 3)

    def seats():
        return {it["id"] for it in cluster.status().get("voters", ()) if it["voting"]}

    for host in cluster.hosts:
        disk = host.folder.with_suffix(".disk")
        shell(f"mkdir -p -m 700 {host.folder} {disk}; mount -t tmpfs none {disk}")
        shell(f"cp -a {host.folder}/. {disk}; rm -rf {host.folder}/* {disk}/catalog/log.origin")
        shell(f"mount --bind {disk} {host.folder}")
    publish(cluster.up().connect(), "m", 1)
    until(lambda: len(seats()) == 3, "three voters")
    before, leader = until(seats, "the seats"), cluster.leader()
    leader.stop()
    shell(f"umount {leader.folder}")
    leader.start()
    assert leader.node.wait(PATIENCE) != 0
    assert until(seats, "the seats") == before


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
    victim, twin = cluster.hosts[0], cluster.hosts[3]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=64m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    until(cluster.is_healthy, "a healthy cluster")
    publish(client, "m", 7)
    fill_until_its_voter_fails(victim, client)
    until(lambda: victim.address in str(cluster.status().get("problems")), "the status to name it")
    twin.stop()
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 7
    assert victim.node.poll() is None

    (victim.folder / "filler").unlink()
    cluster.up([twin])
    assert publish(client, "m", 8) == 2


def test_a_voter_returns_with_little_room_and_its_node_keeps_its_versions_in_memory(make_cluster):
    cluster = make_cluster(["voter", "catalog", "catalog", "store"], founders=[1, 2])
    victim, twin = cluster.hosts[0], cluster.hosts[3]
    shell(f"mkdir -p {victim.folder}; mount -t tmpfs -o size=128m,mode=700 none {victim.folder}")
    client = cluster.up().connect()
    until(lambda: [it["voting"] for it in cluster.status().get("voters", [])] == [True] * 3, "three voters")
    client.configure("m", durability="memory")
    publish(client, "m", 7, size=4 << 20)
    fill_until_its_voter_fails(victim, client)
    twin.stop()

    shell(f"truncate -s -8M {victim.folder}/filler")
    until(lambda: "has room, so" in victim.log.read_text(), "the voter to start")
    assert (client.get("m", "w", timeout=PATIENCE) == 7).all()
    # The catalog now needs the voter that has returned.
    cluster.hosts[1].stop()
    client.pin("m", 1, "last", timeout=PATIENCE)
    assert victim.log.read_text().count("the node has started") == 1
    assert (client.get("m", "w", timeout=PATIENCE) == 7).all()


@pytest.mark.parametrize(
    ("place", "is_bound"), [("", False), ("/extents", False), ("", True)], ids=["folder", "extents", "bound"]
)
def test_a_version_outlasts_first_disks_that_are_mounted_over_stopped_stores(make_cluster, place, is_bound):
    cluster = make_cluster(["catalog", "store", "store"])
    stores = cluster.of("store")
    if is_bound:
        # As the systemd unit does.
        for store in stores:
            shell(f"mkdir -m 700 {store.folder}; mount --bind {store.folder} {store.folder}")
    client = cluster.up().connect()
    publish(client, "m", 1)
    for store in stores:
        store.stop(signal.SIGTERM)
    for store in stores:
        shell(f"mount -t tmpfs -o mode=700 none {store.folder}{place}")
        store.start()
    (refused,) = until(lambda: [it for it in stores if it.node.poll() is not None], "a refusal")
    assert "hides the files" in refused.log.read_text()
    with pytest.raises((reshard.Timeout, reshard.Unavailable)):
        client.get("m", "w", timeout=5)

    # As the error advises.
    shell(f"umount {refused.folder}{place}")
    cluster.up([refused])
    refused.stop(signal.SIGTERM)
    shell(f"mount -t tmpfs -o mode=700 none {refused.folder}{place}")
    assert cluster.up([refused]).connect().get("m", "w", timeout=PATIENCE)[0] == 1
