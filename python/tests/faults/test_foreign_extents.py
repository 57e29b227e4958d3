"""A store keeps out of extents that are another store's."""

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
    second.start()
    until(lambda: second.node.poll() or "has started" in second.log.read_text(), "the second store's start")
    assert f'another node is using the folder "{second.folder}/extents"' in second.log.read_text()

    shell(f"cd {cluster.folder}; {'umount' if how == 'mount' else 'rm'} h2/extents")
    first.stop()
    assert publish(cluster.up([first, second]).connect(), "m", 1) == 1
