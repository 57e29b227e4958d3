"""Readers whose node is revoked, has a hung disk, or outwaits them."""

import signal
import time

import numpy as np

import reshard

from .rig import PATIENCE, Remote, publish, until, within

#: The seconds for which a node waits for any other peer in mid-exchange.
PEER_PATIENCE = 10
READER = """out = np.zeros({size}, np.int32)
reader = reshard.connect().reader("m", [reshard.Shard("w", out)], timeout=120)
0"""


def open_reader(host, size=1024):
    worker = Remote(host)
    assert worker(READER.format(size=size)) == "0"
    return worker


def test_a_revoked_node_is_not_blamed_on_its_readers(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["stager"]).up()
    store, host = cluster.connect(), cluster.hosts[3]
    running = open_reader(host)
    assert running(f"reader.fetch({publish(store, 'm', 1)})") == "1"
    assert cluster.cli("credential", "revoke", host.url_file).returncode == 0
    until(lambda: "revoked" in host.log.read_text(), "the node to be refused")
    publish(store, "m", 2)
    for worker in (running, open_reader(host)):
        assert worker(f"reader.fetch(timeout={PATIENCE}), int(out[0])") == "(2, 2)"


def test_a_reader_does_without_a_node_whose_spill_disk_hangs(make_cluster):
    cluster = make_cluster(["voter"] * 3 + ["stager"], slow_disks=True)
    host = cluster.hosts[3]
    host.flags = ["--stage-memory", "1MiB"]
    store, worker = cluster.up().connect(), open_reader(host, 1 << 20)
    publish(store, "m", 7, 1 << 20)
    # Making this folder would sync, and the test is of writes.
    (host.folder / "spill").mkdir()
    host.slow_file.write_text(str(20 * 1000 * 2 * PATIENCE))
    assert worker(f"reader.fetch(timeout={PATIENCE}), int(out.min())") == "(1, 7)"


def test_a_reader_that_is_paused_while_it_gets_patches_keeps_its_hold(make_cluster):
    cluster = make_cluster(["catalog", "store", "store", "stager"]).up()
    store, host, size = cluster.connect(), cluster.hosts[3], 16 << 20
    store.configure("m", retain=1)
    array = np.zeros(size, np.int32)
    writer, worker = store.writer("m", [reshard.Shard("w", array)]), open_reader(host, size)
    assert worker(f"reader.fetch({writer.publish().wait(PATIENCE)})") == "1"
    # These patches are more than a socket takes, and they come only once the reader is paused.
    array[::8] = np.random.default_rng(1).integers(1, 1 << 30, size // 8)
    writer.publish().wait(PATIENCE)
    undo = cluster.cut([host], cluster.of("store"))
    worker.send("reader.fetch(2), int(out.sum())")
    until(lambda: 2 in [it["version"] for it in cluster.status().get("holds", ())], "the hold")
    time.sleep(1)
    worker.process.send_signal(signal.SIGSTOP)
    undo()
    writer.publish().wait(PATIENCE)
    assert not within(2 * PEER_PATIENCE, lambda: 2 not in store.versions("m"))
    worker.process.send_signal(signal.SIGCONT)
    assert worker.receive() == str((2, int(array.sum())))


def test_the_status_names_a_stagers_hung_spill_disk(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"], slow_disks=True)
    host = cluster.hosts[2]
    host.flags = ["--stage-memory", "1MiB"]
    store, worker = cluster.up().connect(), open_reader(host, 1 << 20)
    publish(store, "m", 7, 1 << 20)
    (host.folder / "spill").mkdir()
    host.slow_file.write_text(str(20 * 1000 * 2 * PATIENCE))
    worker.send(f"reader.fetch(timeout={PATIENCE})")

    def is_named():
        ran = cluster.cli("status", "--check", timeout=5)
        return ran.returncode and '/spill" on stager' in ran.stdout + ran.stderr

    until(is_named, "the status to name the folder")


def test_a_neighbour_that_has_loaded_makes_no_small_fetch_full(make_cluster):
    cluster, size = make_cluster(["voter", "store", "stager"]), 4 << 20
    (host := cluster.hosts[2]).flags = ["--stage-memory", "4MiB", "--spill-disk", "0"]
    publish(cluster.up().connect(), "m", 7, size)
    large, small = open_reader(host, size), Remote(host)
    small(READER.format(size=1024).replace("out)]", "out, offset=(0,))]"))
    assert large("reader.load()") == "1"
    assert small("reader.fetch(), set(out.tolist())") == "(1, {7})"
