"""A worker that polls, on a link where staging outlasts both a poll and the gap between versions."""

import contextlib
from functools import partial

import numpy as np
import pytest

import reshard

from .rig import PATIENCE, Remote, publish, shell, until

WORKER = """
import asyncio
reader = reshard.connect().reader('m', [reshard.Shard('w', np.zeros(1 << 19, np.uint32))])
async def poll():
    try:
        async with asyncio.timeout(0.2):
            return await reshard.to_thread(reader.fetch, after=0)
    except TimeoutError:
        return None
0"""


def test_a_loop_of_cancelled_reads_gets_a_version(make_cluster):
    cluster = make_cluster(["voter", "store", "stager"]).up()
    host, weights = cluster.hosts[2], np.zeros(1 << 19, np.uint32)
    # A version takes a second.
    shell(f"tc qdisc add dev {host.link} root tbf rate 16mbit burst 64k latency 50ms")
    worker, random = Remote(host), np.random.default_rng(0)
    assert worker(WORKER) == "0"
    with cluster.connect().writer("m", [reshard.Shard("w", weights)]) as writer:
        for _ in range(60):
            weights[:] = random.integers(1 << 32, size=weights.size)
            version = writer.publish().wait(timeout=PATIENCE)
            if (answer := worker("asyncio.run(poll())")) != "None":
                break
    assert answer.isdigit() and 0 < int(answer) <= version, answer


def has_fetched(reader, **arguments):
    with contextlib.suppress(reshard.Timeout):
        return reader.fetch(**arguments)


@pytest.mark.parametrize("has_node", [False, True])
def test_no_poll_waits_for_a_slow_catalog(make_cluster, has_node):
    cluster = make_cluster(["catalog", "store", "store"], slow_disks=True).up()
    store = reshard.connect(cluster.url, socket=cluster.hosts[1].socket, node=has_node, timeout=PATIENCE)
    publish(store, "m", 1, pin="prod")
    reader = store.reader("m", [reshard.Shard("w", np.zeros(1024, np.int32))])
    # A hold takes this long, which is less than a poll once overran by.
    cluster.hosts[0].slow_file.write_text("300")
    for arguments in [{}, {"version": "prod"}, {"version": "prod", "changed_from": 0}]:
        with reader.stage(**arguments) as staged:
            staged._native.set_aside()
        with pytest.raises(reshard.Timeout, match="give a longer timeout"):
            reader.fetch(**arguments, timeout=0.01)
        assert reader.fetch(**arguments) == 1
    for arguments in [{"version": 1}, {"after": 0}]:
        with reader.stage(**arguments) as staged:
            staged._native.set_aside()
        until(partial(has_fetched, reader, **arguments, timeout=0.01), "a short poll's version")
    with reader.stage(after=0) as staged:
        staged._native.set_aside()
    publish(store, "m", 2)
    with pytest.raises(reshard.Timeout, match="a store of its own"):
        reader.fetch(after=0, timeout=0.1)


def test_a_stage_that_was_closed_after_a_timeout_is_not_the_next_calls_answer(make_cluster):
    cluster = make_cluster(["catalog", "store", "store"]).up()
    store, weights = cluster.connect(), np.random.default_rng(0).integers(0, 255, 1 << 17, np.uint8)
    array = np.zeros_like(weights)
    writer = store.writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    reader = store.reader("m", [reshard.Shard("w", array)])

    def step() -> int:
        weights[::97] += 1
        return writer.publish().wait(PATIENCE)

    assert reader.fetch(after=step() - 1, timeout=PATIENCE) == 1
    with reader.stage(after=step() - 1, timeout=PATIENCE) as staged:
        array[:] = 0
        for host in cluster.of("store"):
            host.stop()
        with pytest.raises(reshard.Timeout):
            staged.apply(timeout=1)
    cluster.up(cluster.of("store"))
    elsewhere = cluster.connect().writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    assert elsewhere.publish().wait(PATIENCE) == 3
    with reader.stage(after=1, timeout=PATIENCE) as staged:
        assert staged.version == 3


@pytest.mark.parametrize("has_node", [False, True])
def test_a_loop_of_short_applies_gets_a_fresh_version_though_each_is_overtaken(make_cluster, has_node):
    cluster = make_cluster(["catalog", "store", "store", "stager"]).up()
    store = reshard.connect(cluster.url, socket=cluster.hosts[3].socket, node=has_node, timeout=PATIENCE)
    weights = np.random.default_rng(0).integers(0, 255, 1 << 17, np.uint8)
    array = np.zeros_like(weights)
    writer = cluster.connect().writer("m", [reshard.Shard("w", weights)], timeout=PATIENCE)
    reader = store.reader("m", [reshard.Shard("w", array)])
    assert reader.fetch(writer.publish().wait(PATIENCE), timeout=PATIENCE) == 1
    array[:] = 0
    for _ in range(20):
        weights[::97] += 1
        newest = writer.publish().wait(PATIENCE)
        with reader.stage(after=1, timeout=PATIENCE) as staged, contextlib.suppress(reshard.Timeout):
            assert staged.version == newest
            staged.apply(timeout=0)
            break
    assert reader.version == newest and np.array_equal(array, weights)
    weights[::97] += 1
    assert reader.fetch(writer.publish().wait(PATIENCE), timeout=PATIENCE) == newest + 1
    assert reader.last_read.reason is None and np.array_equal(array, weights)
