"""Disks that are mounted over running nodes whose folders are laid out in other ways."""

import itertools
import os
import shutil
import signal

import pytest

from .rig import PATIENCE, publish, shell, until
from .test_absent_disks import await_second_start


def below_mount_points(make_cluster, roles):
    """Moves each node's folder into one that stands for /data, and has a new disk ready for that."""
    cluster = make_cluster(roles)
    for host in cluster.hosts:
        point = host.folder.with_suffix(".data")
        shell(f"mkdir -p -m 700 {host.folder} {point} {point}.disk; mount -t tmpfs none {point}.disk")
        host.folder = host.folder.rename(point / "reshard")
    return cluster


def mount_over(cluster):
    for host in cluster.hosts:
        point = cluster.folder / f"{host.name}.data"
        shell(f"mount --bind {point}.disk {point}")


def assert_readable_after_a_restart(cluster):
    for host in cluster.hosts:
        host.stop(signal.SIGTERM)
    assert cluster.up().connect().get("m", "w", timeout=PATIENCE)[0] == 1


@pytest.mark.parametrize("layout", ["prepared", "link", "relative"])
def test_a_node_moves_whole_onto_its_disk(make_cluster, layout):
    cluster = below_mount_points(make_cluster, ["catalog", "store", "store"])
    for host in cluster.hosts:
        if layout == "prepared":
            shell(f"cd {host.folder.parent}.disk; mkdir -p reshard/catalog reshard/extents")
        elif layout == "link":
            (cluster.folder / host.name).symlink_to(host.folder)
            host.folder = cluster.folder / host.name
        else:
            host.enter += ["env", "-C", str(host.folder.parent)]
            host.folder = "reshard"
    publish(cluster.up().connect(), "m", 1)
    mount_over(cluster)
    await_second_start(cluster.hosts)
    assert all((cluster.folder / f"{it.name}.data.disk/reshard/node.json").exists() for it in cluster.hosts)
    assert layout != "link" or all(it.folder.is_symlink() for it in cluster.hosts)
    assert_readable_after_a_restart(cluster)


@pytest.mark.parametrize("is_prepared", [False, True], ids=["empty", "prepared"])
@pytest.mark.parametrize("parts", [[""], ["extents", "catalog"]], ids=["folder", "parts"])
def test_a_node_keeps_its_files_when_a_disk_hides_the_link_to_them(make_cluster, parts, is_prepared):
    cluster = below_mount_points(make_cluster, ["voter", "store"])
    for host, part in itertools.product(cluster.hosts, parts):
        place, real = host.folder / part, cluster.folder / f"{host.name}.real{part}"
        shell(f"mkdir -p -m 700 {place}; mv {place} {real}; ln -s {real} {place}")
        if is_prepared:
            shell(f"mkdir -p -m 700 {host.folder.parent}.disk/reshard/{part}")
    client = cluster.up().connect()
    client.configure("memory", durability="memory")
    publish(client, "m", 1)
    publish(client, "memory", 2)
    mount_over(cluster)
    await_second_start(cluster.hosts)
    for host, part in itertools.product(cluster.hosts, parts):
        assert (host.folder / part).is_symlink() != is_prepared
        assert list(host.folder.glob("extents/*.extent"))
    assert_readable_after_a_restart(cluster)
    assert cluster.connect().get("memory", "w", timeout=PATIENCE)[0] == 2


def test_files_stay_where_they_are_when_an_operator_turns_the_link_to_them(make_cluster):
    cluster = make_cluster(["voter", "store"])
    store, old, new = cluster.hosts[1], cluster.folder / "old", cluster.folder / "new"
    shell(f"mkdir -m 700 {old} {new}; ln -s {old} {store.folder}")
    publish(cluster.up().connect(), "m", 1)
    shell(f"ln -sfn {new} {store.folder}")
    await_second_start([store])
    assert (old / "node.json").exists() and list(old.glob("extents/*.extent"))


@pytest.mark.parametrize("part", ["", "extents"])
def test_files_stay_where_they_are_when_the_disk_with_the_link_to_them_is_unmounted(make_cluster, part):
    cluster = below_mount_points(make_cluster, ["voter", "store"])
    store, real = cluster.hosts[1], cluster.folder / "real"
    point, link = store.folder.parent, store.folder / part
    shell(f"mount --bind {point}.disk {point}; mkdir -p -m 700 {real} {link.parent}; ln -s {real} {link}")
    publish(cluster.up().connect(), "m", 1)
    files = sorted(real.rglob("*.extent"))
    shell(f"umount -l {point}")
    until(lambda: store.node.poll() is not None or store.log.read_text().count("has started") > 1, "its end")
    assert files and sorted(real.rglob("*.extent")) == files


def test_linked_extents_stay_while_the_disk_with_their_link_is_covered(make_cluster):
    cluster = below_mount_points(make_cluster, ["voter", "store"])
    store, own, real = cluster.hosts[1], cluster.folder / "own", cluster.folder / "real"
    shell(f"mkdir {own} {real}; mount -t tmpfs -o mode=700 none {own}; ln -s {real} {own}/extents")
    shell(f"mount --bind {own} {store.folder}")
    publish(cluster.up().connect(), "m", 1)
    mount_over(cluster)
    until(lambda: "mounted there again" in store.log.read_text(), "the store to wait")
    assert list(real.glob("*.extent"))
    shell(f"mkdir -p {store.folder}; mount --bind {own} {store.folder}")
    await_second_start(cluster.hosts)
    assert_readable_after_a_restart(cluster)


@pytest.mark.parametrize("layout", ["bound", "hidden-link", "dots", "inner-link"])
def test_a_version_in_memory_moves_with_a_folder_that_has_two_names(make_cluster, layout):
    cluster = below_mount_points(make_cluster, ["voter", "store"])
    for host in cluster.hosts:
        point = host.folder.parent
        if layout == "bound":
            shell(f"mount --bind {host.folder} {host.folder}")
        elif layout == "hidden-link":
            host.folder = point / "current"
            host.folder.symlink_to("reshard")
        elif layout == "dots":
            (point / "w").mkdir()
            host.folder = point / "w/../reshard"
        else:
            shell(f"mkdir {host.folder}/ext; ln -s ext {host.folder}/extents")
    client = cluster.up().connect()
    client.configure("memory", durability="memory")
    publish(client, "m", 1)
    publish(client, "memory", 2)
    mount_over(cluster)

    def has_settled(host):
        log = host.log.read_text()
        assert "mounted there again" not in log and "cannot finish the move" not in log
        return log.count("the node has started") > 1

    until(lambda: all(has_settled(it) for it in cluster.hosts), "new starts")
    assert_readable_after_a_restart(cluster)
    assert cluster.connect().get("memory", "w", timeout=PATIENCE)[0] == 2


@pytest.mark.parametrize("part", ["extents", "catalog", ""], ids=["extents", "catalog", "folder"])
def test_a_disk_that_a_new_one_covers_keeps_its_files(make_cluster, part):
    cluster = below_mount_points(make_cluster, ["voter", "voter"])

    def mount_own(host):
        place = host.folder / part
        shell(f"mkdir -p {place}; mount --bind {cluster.folder}/{host.name}.own {place}")

    for host in cluster.hosts:
        own, place = cluster.folder / f"{host.name}.own", host.folder / part
        shell(f"mkdir -p {own} {place}; mount -t tmpfs -o mode=700 none {own}; cp -a {place}/. {own}")
        shell(f"rm -rf {place}/* {own}/log.origin {own}/catalog/log.origin")
        mount_own(host)
    publish(cluster.up().connect(), "m", 1)
    mount_over(cluster)
    until(
        lambda: all("mounted there again" in it.log.read_text() for it in cluster.hosts), "the nodes to wait"
    )
    waiting, stopped = cluster.hosts
    stopped.stop(signal.SIGTERM)
    if part:
        stopped.start()
        assert stopped.node.wait(PATIENCE) != 0
        assert "isn't mounted" in stopped.log.read_text()
    for host in cluster.hosts:
        assert os.listdir(cluster.folder / f"{host.name}.own")
        mount_own(host)
    await_second_start([waiting])
    assert_readable_after_a_restart(cluster)


@pytest.mark.parametrize("durability", ["disk", "memory"])
def test_a_store_keeps_off_a_late_disk_with_another_clusters_files(make_cluster, durability):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    client, store, disk = cluster.connect(), cluster.hosts[1], cluster.folder / "disk"
    client.configure("m", durability=durability)
    publish(client, "m", 1)
    shell(f"mkdir {disk}; mount -t tmpfs -o mode=700 none {disk}; echo old >{disk}/1234567890-1.extent")
    shell(f"mount --bind {disk} {store.folder}/extents")

    def is_refused():
        return "has the files of another cluster" in store.log.read_text()

    until(lambda: is_refused() or store.log.read_text().count("the node has started") > 1, "its choice")
    assert is_refused()
    assert os.listdir(disk) == ["1234567890-1.extent"]

    shell(f"umount --lazy {store.folder}/extents")
    await_second_start([store])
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
