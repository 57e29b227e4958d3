"""A folder that a node can't list is not an empty one."""

import signal
import time
from pathlib import Path

import pytest

import reshard

from .rig import HERE, PATIENCE, Remote, publish, shell, until


def restart_unable_to_list(host, folder):
    """Returns the function that ends the fault."""
    shim, switch = host.folder.with_suffix(".so"), Path(f"{folder}.fails")
    shell(f"gcc -shared -fPIC -O2 -o {shim} {HERE}/badlist.c -ldl")
    host.stop()
    switch.touch()
    host.enter += ["env", f"LD_PRELOAD={shim}", f"BAD_FOLDER={folder}"]
    host.start()
    return switch.unlink


def test_a_node_that_cannot_list_its_readers_claims_ends_none_of_their_holds(make_cluster):
    cluster = make_cluster(["voter", "store", "stager", "bare"]).up()
    store, host, holders = cluster.connect(), cluster.hosts[2], [Remote(it) for it in cluster.hosts[2:]]
    for version, holder in enumerate(holders, 1):
        publish(store, "m", version)
        assert holder("held = reshard.connect().hold('m')\nheld.version") == str(version)
    holders[0].process.send_signal(signal.SIGSTOP)
    restart_unable_to_list(host, f"{host.socket}.holds")
    until(lambda: host.log.read_text().count("has started") == 2, "the node")

    def held():
        return {it["version"] for it in until(cluster.status, "a status")["holds"]}

    # The second holder has its lifeline by then, and its hold ends later than the first would.
    time.sleep(7)
    holders[1].process.kill()
    until(lambda: 2 not in held(), "the dead holder's hold to end")
    assert 1 in held()


def test_a_version_is_not_called_lost_while_its_holders_cannot_list_their_files(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, hosts = cluster.connect(), cluster.of("store")
    publish(store, "m", 7)
    for host in hosts:
        host.stop()
    mends = [restart_unable_to_list(it, it.folder / "extents") for it in hosts]

    def once_reported():
        status = cluster.status()
        has_started = all(it.log.read_text().count("has started") == 2 for it in hosts)
        return has_started and sum(it["ready"] for it in status.get("nodes", ())) == 3 and status

    until(once_reported, "both stores")
    with pytest.raises(reshard.Timeout):
        store.get("m", "w", timeout=10)
    assert until(once_reported, "a status")["unreadable"] == []
    assert not cluster.is_healthy()

    mends[0]()
    assert (store.get("m", "w", timeout=PATIENCE) == 7).all()
    until(cluster.is_healthy, "repair")
