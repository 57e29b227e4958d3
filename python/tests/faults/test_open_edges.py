"""Spill files that fail, with no store in reach or no room for another."""

import os
import resource
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from known import known_bug

import reshard

from .rig import PATIENCE, Remote, publish, until


def spill(make_cluster, size, *flags):
    """A cluster, a staged version of ones, the array of zeros that it is for, and its spill file."""
    cluster = make_cluster(["voter"] * 2 + ["stager"])
    host, out = cluster.hosts[2], np.zeros(size, np.int32)
    host.flags = ["--stage-memory", "1MiB", *flags]
    store = reshard.connect(cluster.up().url, socket=host.socket, timeout=PATIENCE)
    store.configure("m", durability="memory")
    publish(store, "m", 1, out.size)
    staged = store.reader("m", [reshard.Shard("w", out)]).stage(timeout=PATIENCE)
    (file,) = [it for it in Path("/proc/self/fd").iterdir() if "/spill/" in os.path.realpath(it)]
    return cluster, staged, out, file


def test_a_failed_read_of_a_large_spill_file_leaves_the_arrays_alone(make_cluster):
    cluster, staged, out, file = spill(make_cluster, 68 << 20)
    os.truncate(file, out.nbytes // 2)
    for voter in cluster.of("voter"):
        voter.stop()
    with pytest.raises(reshard.Timeout):
        staged.apply(timeout=1)
    assert not out.any()


def test_a_spill_file_that_fails_after_its_check_holds_the_read_until_it_is_whole(make_cluster):
    cluster, staged, out, file = spill(make_cluster, 16 << 20)
    for voter in cluster.of("voter"):
        voter.node.send_signal(signal.SIGSTOP)
    # These are the two steps of `apply`.
    checked = staged._check(PATIENCE)
    os.truncate(file, out.nbytes // 2)
    with ThreadPoolExecutor() as pool:
        try:
            write = pool.submit(checked.write, 0.1)
            until(out.any, "the write to begin")
            assert not wait([write], timeout=2).done
        finally:
            for voter in cluster.of("voter"):
                voter.node.send_signal(signal.SIGCONT)
        write.result(PATIENCE)
    assert (out == 1).all()


def test_a_read_whose_spill_file_fails_after_its_check_outlasts_the_stop_of_every_store(make_cluster):
    cluster, staged, out, file = spill(make_cluster, 16 << 20)
    checked = staged._check(PATIENCE)
    os.truncate(file, out.nbytes // 2)
    # The stop saves their copies, which are only in memory.
    for voter in cluster.of("voter"):
        voter.stop(signal.SIGTERM)
    with ThreadPoolExecutor() as pool:
        try:
            write = pool.submit(checked.write, 0.1)
            until(out.any, "the write to begin")
            assert not wait([write], timeout=2).done
        finally:
            for voter in cluster.of("voter"):
                voter.start()
        write.result(PATIENCE)
    assert (out == 1).all()


def test_a_read_whose_version_is_lost_while_its_spill_file_fails_raises(make_cluster):
    cluster, staged, out, file = spill(make_cluster, 16 << 20)
    checked = staged._check(PATIENCE)
    os.truncate(file, out.nbytes // 2)
    # Their copies are only in memory.
    for voter in cluster.of("voter"):
        voter.stop()
    for voter in cluster.of("voter"):
        voter.start()
    with pytest.raises(reshard.NotFound, match="is lost"):
        checked.write(PATIENCE)
    assert out.any() and not out.all()


def test_a_read_finishes_without_the_spill_disk_that_has_died_in_mid_write(make_cluster):
    cluster, staged, out, file = spill(make_cluster, 24 << 20)
    checked = staged._check(PATIENCE)
    os.truncate(file, 4 << 20)
    folder = cluster.hosts[2].folder / "spill"
    folder.rmdir()
    folder.touch()
    checked.write(PATIENCE)
    assert (out == 1).all()


def test_a_damaged_spill_file_needs_no_room_for_a_second(make_cluster):
    _, staged, out, file = spill(make_cluster, 4 << 20, "--spill-disk", "20MiB")
    os.truncate(file, 0)
    assert staged.apply(timeout=PATIENCE) == 1 and (out == 1).all()


def test_a_reader_with_no_network_finishes_from_a_file_that_has_failed_in_mid_write(make_cluster):
    cluster, _staged, out, file = spill(make_cluster, 4 << 20, "--spill-disk", "20MiB")

    def popen(command, **options):
        return cluster.hosts[2].popen(["unshare", "--net", *command], **options)

    worker = Remote(SimpleNamespace(popen=popen))
    worker(f"out = np.zeros({out.size}, np.int32)\n0")
    worker("staged = reshard.connect().reader('m', [reshard.Shard('w', out)]).stage()\n0")
    assert worker(f"checked = staged._check({PATIENCE})\n0") == "0"
    os.truncate(file, out.nbytes // 2)
    assert worker(f"checked.write({PATIENCE})\nbool((out == 1).all())") == "True"


@known_bug("read-gets-full-while-its-node-has-no-files", reshard.Full, "Too many open files")
def test_a_read_does_without_a_node_that_can_open_neither_a_buffer_nor_a_spill_file(make_cluster):
    cluster = make_cluster(["voter"] * 2 + ["stager"]).up()
    host, out = cluster.hosts[2], np.zeros(1 << 18, np.int32)
    store = reshard.connect(cluster.url, socket=host.socket, timeout=PATIENCE)
    publish(cluster.connect(), "m", 1, out.size)
    # The node must have the layout and all its links already.
    small = store.reader("m", [reshard.Shard("w", np.zeros(8, np.int32), shape=out.shape, offset=(0,))])
    small.fetch(timeout=PATIENCE)
    reader = store.reader("m", [reshard.Shard("w", out)])
    for held in [store.hold("m", timeout=PATIENCE) for _ in range(4)]:
        held.close()
    until(lambda: not cluster.next_status()["holds"], "the links to be idle")
    resource.prlimit(host.node.pid, resource.RLIMIT_NOFILE, (3, 3))
    assert reader.fetch(timeout=PATIENCE) == 1 and out.all()
