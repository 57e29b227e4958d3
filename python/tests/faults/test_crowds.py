"""A crowd of readers behind a store's link takes no more of its memory than a few do."""

import re
from pathlib import Path

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, until

MIB = 1 << 20
EXTENT = 32 * MIB
READERS = 40
CROWD = f"""
import threading
out = np.zeros({3 * EXTENT}, np.uint8)
readers = [reshard.connect(node=False).reader("m", [reshard.Shard("w", out)]) for _ in range({READERS})]
def start(call, version):
    for it in readers:
        threading.Thread(target=getattr(it, call), args=(version,), daemon=True).start()
None"""


def mib_of(host, figure):
    return (
        int(re.search(rf"{figure}:\s+(\d+) kB", Path(f"/proc/{host.node.pid}/status").read_text())[1]) >> 10
    )


def sent_by(host):
    return int(re.search(r"Sent (\d+) bytes", host.run("tc -s qdisc show dev eth0"))[1])


@pytest.mark.parametrize("call", ["load", "fetch"])
def test_pieces_that_wait_for_the_link_have_a_bound(make_cluster, call):
    cluster = make_cluster(["voter", "store", "bare"]).up()
    stores, crowd, store = cluster.hosts[:2], Remote(cluster.hosts[2]), cluster.connect()
    weights = np.random.default_rng(0).integers(0, 256, 3 * EXTENT, np.uint8)
    writer = store.writer("m", [reshard.Shard("w", weights)])
    writer.publish().wait(PATIENCE)
    crowd(CROWD)
    if call == "fetch":
        assert crowd(f"{{it.fetch(1, timeout={PATIENCE}) for it in readers}}") == "{1}"
    # One extent of the three then comes as a whole piece, among patches.
    weights[:EXTENT] = weights[-EXTENT:]
    writer.publish().wait(PATIENCE)

    before = [mib_of(it, "VmRSS") for it in stores]
    for host in stores:
        Path(f"/proc/{host.node.pid}/clear_refs").write_text("5")
        host.run("tc qdisc add dev eth0 root tbf rate 200mbit burst 256k latency 50ms")
    crowd(f"start({call!r}, 2)")
    until(lambda: sum(map(sent_by, stores)) > 4 * EXTENT, "the crowd's first bytes")
    grown = [mib_of(host, "VmHWM") - it for host, it in zip(stores, before, strict=True)]
    assert max(grown) < 400, grown

    crowd.process.kill()
    for host in stores:
        host.run("tc qdisc del dev eth0 root")
    assert np.array_equal(store.get("m", "w", timeout=PATIENCE), weights)
