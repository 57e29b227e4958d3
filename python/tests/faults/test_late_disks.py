"""Disks that are absent, or that are mounted over a node's folder: it waits, and writes nothing there."""

import os
import shutil
import signal

import pytest

import reshard

from .rig import PATIENCE, publish, shell, until


def new_disk(path):
    shell(f"mkdir -p {path}; mount -t tmpfs -o mode=700 none {path}")
    return path


def stop(hosts):
    for host in hosts:
        host.stop(signal.SIGTERM)


def start_waiting(hosts, *words):
    for host in hosts:
        host.start(formats=False)
    for host in hosts:
        host.await_waiting(*words)


def assert_unavailable(cluster):
    with pytest.raises((reshard.Timeout, reshard.Unavailable)):
        cluster.connect().get("m", "w", timeout=2)


@pytest.mark.parametrize("layout", ["folder", "extents", "linked-folder", "linked-extents", "volume"])
def test_stores_wait_on_the_mount_points_of_absent_disks(make_cluster, layout):
    cluster = make_cluster(["catalog", "store", "store"])
    stores, third = cluster.of("store"), new_disk(cluster.folder / "third")
    points = {}
    for store in stores:
        point = third / store.name
        store.folder = point / "node"
        points[store] = store.folder / "extents" if layout == "extents" else point
        if layout == "volume":
            points[store] = store.folder
        shell(
            f"mkdir -p {points[store]}; mount --bind {new_disk(third / f'{store.name}.disk')} {points[store]}"
        )
        if layout.startswith("linked"):
            link = store.folder / "extents" if layout == "linked-extents" else store.folder
            shell(f"mkdir -p {link.parent}; ln -s {new_disk(third / f'{store.name}.large')} {link}")
    publish(cluster.up().connect(), "m", 1)
    stop(stores)
    for store in stores:
        shell(f"umount {points[store]}")
    start_waiting(stores, "has no label", "mount it")
    assert_unavailable(cluster)
    assert not cluster.is_healthy()
    assert not any(os.listdir(it) for it in points.values())

    for store in stores:
        shell(f"mount --bind {third}/{store.name}.disk {points[store]}")
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 1
    assert publish(cluster.connect(), "m", 2) == 2


def test_a_voter_whose_disk_is_absent_takes_no_seat(make_cluster):
    cluster = make_cluster(["voter"] * 3)
    voter, disk = cluster.hosts[1], new_disk(cluster.folder / "disk")
    shell(f"mkdir {voter.folder}; mount --bind {disk} {voter.folder}")
    publish(cluster.up().connect(), "m", 1)
    seats = {it["id"] for it in until(cluster.status, "the seats")["voters"]}
    voter.stop()
    shell(f"umount {voter.folder}")
    start_waiting([voter], "has no label")
    assert publish(cluster.connect(), "m", 2) == 2
    shell(f"mount --bind {disk} {voter.folder}")
    until(cluster.is_healthy, "a healthy cluster")
    assert {it["id"] for it in until(cluster.status, "the seats")["voters"]} == seats


@pytest.mark.parametrize("is_running", [False, True], ids=["stopped", "running"])
@pytest.mark.parametrize("place", ["", "extents", "catalog", "link"])
def test_versions_outlast_disks_that_are_mounted_over_nodes(make_cluster, place, is_running):
    cluster = make_cluster(["voter", "voter"])
    if place == "link":
        for host in cluster.hosts:
            real = new_disk(host.folder.with_suffix(".real"))
            shell(f"mkdir -p -m 700 {host.folder}; ln -sfn {real} {host.folder}/large")
            shell(f"cd {host.folder}; rm -rf extents; ln -s large extents")
            host.format()
    client = cluster.up().connect()
    client.configure("memory", durability="memory")
    publish(client, "m", 1)
    publish(client, "memory", 2)
    points = [it.folder / place.replace("link", "") for it in cluster.hosts]
    if not is_running:
        stop(cluster.hosts)
    for point in points:
        new_disk(point)
    if not is_running:
        start_waiting(cluster.hosts)
    for host in cluster.hosts:
        host.await_waiting("has no label")
    assert not any(map(os.listdir, points))

    for point in points:
        shell(f"umount --lazy {point}")
    until(cluster.status, "a leader")
    client = cluster.connect()
    assert [client.get(it, "w", timeout=PATIENCE)[0] for it in ("m", "memory")] == [1, 2]
    assert publish(client, "m", 3) == 2


def test_a_disk_that_was_replaced_is_not_taken_back_in_silence(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    store, old = cluster.hosts[1], new_disk(cluster.folder / "old")
    extents = store.folder / "extents"
    shell(f"mkdir -p {extents}; mount --bind {old} {extents}")
    publish(cluster.up().connect(), "m", 1)
    stop([store])
    shell(f"umount {extents}")
    start_waiting([store])
    assert cluster.cli("format", store.address).returncode == 0
    until(cluster.is_healthy, "a healthy cluster")
    shell(f"mount --bind {old} {extents}")
    store.await_waiting("not the one", "--restored")
    assert "--restored" in cluster.cli("format", store.address).stderr


@pytest.mark.parametrize("place", ["", "extents", "catalog"])
def test_no_number_is_given_again_on_the_originals_below_absent_disks(make_cluster, place):
    cluster = make_cluster(["voter", "voter"]).up()
    publish(cluster.connect(), "m", 1)
    stop(cluster.hosts)

    def copy_to_disk(host, disk):
        shell(f"cp -a {host.folder / place}/. {disk}; mount --bind {disk} {host.folder / place}")

    # Without `retire` the originals could still run, so the copies don't, whatever is deleted in them.
    for host in cluster.hosts:
        copy_to_disk(host, new_disk(host.folder.with_suffix(".disk")))
    if place != "extents":
        shell(f"rm {cluster.folder}/h?/catalog/log.origin")
    start_waiting(cluster.hosts, "is a copy", "reshard retire")
    for flags in [], ["--moved"]:
        assert cluster.cli("format", *flags, cluster.hosts[0].address).returncode == 4
    stop(cluster.hosts)
    for host in cluster.hosts:
        shell(f"umount {host.folder / place} {host.folder}.disk")
        disk = new_disk(host.folder.with_suffix(".disk"))
        host.move_with(disk, lambda host=host, disk=disk: copy_to_disk(host, disk))
    assert publish(cluster.up().connect(), "m", 2) == 2

    stop(cluster.hosts)
    for host in cluster.hosts:
        shell(f"umount {host.folder / place}")
    start_waiting(cluster.hosts, "was retired")
    for host in cluster.hosts:
        shell(f"mount --bind {host.folder}.disk {host.folder / place}")
    until(cluster.status, "a leader")
    assert publish(cluster.connect(), "m", 3) == 3


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_store_keeps_off_a_late_disk_with_another_clusters_files(make_cluster, durability):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    client, store, disk = cluster.connect(), cluster.hosts[1], new_disk(cluster.folder / "disk")
    client.configure("m", durability=durability)
    publish(client, "m", 1)
    shell(f"echo old >{disk}/1234567890-1.extent; mount --bind {disk} {store.folder}/extents")
    store.await_waiting()
    assert "has the files of another cluster" in cluster.cli("format", "--lose-data", store.address).stderr
    assert os.listdir(disk) == ["1234567890-1.extent"]

    shell(f"umount --lazy {store.folder}/extents")
    cluster.hosts[2].stop()
    assert cluster.connect().get("m", "w", timeout=PATIENCE)[0] == 1


def test_a_store_keeps_both_of_two_files_with_one_id_and_other_bytes(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    models = [f"m{number}" for number in range(8)]

    def stop_and_copy(name):
        for host in cluster.hosts:
            host.stop(signal.SIGTERM)
        for host in cluster.hosts:
            shell(f"cp -a {host.folder} {host.folder}.{name}")

    def publish_all(value):
        with cluster.up().connect() as client:
            assert [publish(client, model, value) for model in models] == [1] * len(models)

    stop_and_copy("old")
    publish_all(1)
    stop_and_copy("fork")
    for host in cluster.hosts:
        host.restore(host.folder.with_suffix(".old"), as_snapshot=True)
    publish_all(2)
    stop_and_copy("real")
    # As when a disk comes over a store that ran on its old folder. Either of a pair may be found first.
    for store in cluster.of("store"):
        for number, file in enumerate(sorted(store.folder.with_suffix(".fork").glob("extents/*.extent"))):
            shutil.copy(file, store.folder / "extents" / f"{'0z'[number % 2]}{file.name}")
    for _ in range(2):
        with cluster.up().connect() as client:
            assert [client.get(model, "w", timeout=PATIENCE)[0] for model in models] == [2] * len(models)
        for host in cluster.hosts:
            host.stop(signal.SIGTERM)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting an image needs root")
def test_the_roots_of_two_new_disks_are_different_destinations(make_cluster):
    cluster = make_cluster(["voter"])
    disks = [cluster.folder / name for name in "ab"]
    for disk in disks:
        shell(f"mkdir {disk} && mkfs.ext4 -q {disk}.img 8M && mount -o loop {disk}.img {disk}")
    assert len({cluster.offline("folder-id", disk).stdout for disk in disks}) == 2
