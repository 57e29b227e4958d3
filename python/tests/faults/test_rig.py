import socket

import pytest

import reshard

from .rig import PATIENCE, Remote, publish


def test_a_test_sees_no_network_but_its_own():
    assert [name for _, name in socket.if_nameindex()] == ["lo"]


def test_a_cut_stops_a_client_until_it_is_undone(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["stager"], slow_disks=True).up()
    store, worker = cluster.connect(), Remote(cluster.hosts[3])
    assert publish(store, "m", 7) == 1
    assert worker(f"reshard.connect().get('m', 'w', timeout={PATIENCE})[0]") == "7"

    undo = cluster.cut(cluster.of("voter"))
    with pytest.raises(reshard.Timeout):
        store.latest("m", timeout=1)
    undo()
    assert store.latest("m", timeout=PATIENCE) == 1
    assert cluster.leader().role == "voter"
