"""A store keeps out of extents that are another store's."""

import fcntl

import pytest

from .rig import publish, shell, until


@pytest.mark.parametrize("how", ["link", "mount", "both linked"])
def test_a_second_store_is_refused_a_folder_of_extents(make_cluster, how):
    cluster = make_cluster(["catalog", "store", "store"])
    first, second = cluster.of("store")
    shell(f"cd {cluster.folder}; mkdir -m 700 h1 h2 data")
    ways = {
        "link": "mkdir h1/extents; ln -s ../h1/extents h2/extents",
        "mount": "mkdir h1/extents h2/extents; mount --bind h1/extents h2/extents",
        "both linked": "ln -s ../data h1/extents; ln -s ../data h2/extents",
    }
    shell(f"cd {cluster.folder}; {ways[how]}")
    for host in cluster.hosts[:2]:
        host.start()
    until(lambda: "has started" in first.log.read_text(), "the first store")
    refused = cluster.offline("format", "--dir", second.folder, "--url-file", second.url_file, "--lose-data")
    assert f'another node is using the folder "{second.folder}/extents"' in refused.stderr
    second.start(formats=False)
    second.await_waiting()

    shell(f"cd {cluster.folder}; {'umount' if how == 'mount' else 'rm'} h2/extents")
    first.stop()
    second.stop()
    assert publish(cluster.up([first, second]).connect(), "m", 1) == 1


def test_a_store_is_refused_a_network_folder_that_another_machine_has(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"])
    store, table = cluster.hosts[1], cluster.folder / "mounts"
    extents = store.folder / "extents"
    shell(f"mkdir -m 700 {store.folder} {extents}; mount -t tmpfs -o mode=700 none {extents}")
    # Its table of mounts says NFS, where another machine's lock on a file shows and one on a folder doesn't.
    shell(f"sed '/extents /s/ - tmpfs / - nfs4 /' /proc/self/mountinfo >{table}")
    store.enter += ["sh", "-c", f'mount --bind {table} /proc/$$/mountinfo && exec "$@"', "sh"]
    store.format()
    with (extents / "lock").open("w") as others:
        fcntl.flock(others, fcntl.LOCK_EX)
        store.start()
        until(lambda: store.node.poll() or "has started" in store.log.read_text(), "the store's start")
    assert f'another node is using the folder "{extents}"' in store.log.read_text()

    assert publish(cluster.up().connect(), "m", 1) == 1
    with (extents / "lock").open("w") as others, pytest.raises(BlockingIOError):
        fcntl.flock(others, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_store_is_refused_the_extents_of_another_cluster(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    publish(cluster.connect(), "m", 1)
    old_files = cluster.hosts[1].folder / "extents"
    for host in cluster.hosts:
        host.stop()
    count = len(list(old_files.glob("*.extent")))
    shell(f"cd {cluster.folder}; mv {old_files} data; rm -r h0 h1 h2 *.url")
    shell(f"cd {cluster.folder}; mkdir -m 700 h1; ln -s ../data {old_files}")
    voter, store, other = cluster.hosts
    assert (
        cluster.offline("init", "--few-voters", "--dir", voter.folder, "--voters", voter.address).returncode
        == 0
    )
    shell(f"mv {voter.folder}/*.url {cluster.folder}")
    cluster.url = (cluster.folder / "admin.url").read_text().strip()

    for gone in "nothing", "*.label":
        shell(f"rm -f {old_files}/{gone}")
        refused = cluster.offline(
            "format", "--dir", store.folder, "--url-file", store.url_file, "--lose-data"
        )
        assert refused.returncode == 2 and "another cluster" in refused.stderr
    assert len(list(old_files.glob("*.extent"))) == count

    shell(f"rm {old_files}/*.extent")
    assert publish(cluster.up([voter, store, other]).connect(), "m", 2) == 1
