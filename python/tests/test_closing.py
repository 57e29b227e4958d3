"""What `close` waits for, and calls that meet on one handle."""

import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from conftest import COMMAND, running

import reshard
from reshard import Shard

PATIENCE = 120


def open_two(stores, model):
    launch = stores[0].launch()

    def open_rank(rank):
        shards = [Shard("w", np.zeros(1), (rank,), (2,))]
        return stores[rank].writer(model, shards, rank=rank, world_size=2, launch=launch, timeout=PATIENCE)

    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(open_rank, range(2)))


def test_closing_a_store_raises_the_failure_of_a_writer_that_was_collected(cluster, store, model):
    store.writer(model, [Shard("w", np.zeros(1))]).publish(pin="best").wait(PATIENCE)
    own = reshard.connect(cluster.url)
    own.writer(model, [Shard("w", np.ones(1))]).publish(pin="best")
    with pytest.raises(reshard.Conflict, match="best"):
        own.close(PATIENCE)
    own.close()


@pytest.mark.parametrize("closed", ["writer", "store", "store of a collected writer"])
def test_no_close_returns_before_the_commit(cluster, store, model, closed):
    own = reshard.connect(cluster.url)
    early, late = open_two([own, store], model)
    early.publish(step=1)
    handle = early if closed == "writer" else own
    if "collected" in closed:
        del early
    for _ in range(2):
        with pytest.raises(reshard.Timeout):
            handle.close(timeout=0.1)
    late.publish(step=1)
    handle.close(PATIENCE)
    assert store.versions(model) == [1]


def test_a_commit_that_was_given_up_for_a_new_writer_is_not_raised_at_the_end(cluster, model):
    with reshard.connect(cluster.url) as own:
        writers = open_two([own, own], model)
        with pytest.raises(reshard.Timeout):
            writers[0].publish(step=1).wait(0)
        writers = open_two([own, own], model)
        assert [commit.wait(PATIENCE) for commit in [it.publish(step=2) for it in writers]] == [1, 1]


def test_a_single_ranks_poll_gives_no_publish_up(own_cluster, model):
    shards = [Shard("w", np.arange(4_000_000))]
    with reshard.connect(own_cluster.url, node=False) as store:
        writer = store.writer(model, shards)
        with own_cluster.paused():
            commit = writer.publish(pin="best")
            with pytest.raises(reshard.Timeout):
                commit.wait(0)
        assert store.writer(model, shards).publish().wait(PATIENCE) == 2
        assert store.info(model, "best").version == 1


@pytest.mark.parametrize("closer", ["thread", "signal"])
def test_close_keeps_its_timeout_beside_a_publish_that_waits(cluster, store, model, closer):
    own, outcomes = reshard.connect(cluster.url), []
    early, _late = open_two([own, store], model)
    early.publish(step=1)

    def close(*_):
        with pytest.raises(reshard.Timeout, match="a commit") as raised:
            own.close(timeout=0.1)
        outcomes.append(raised.type)

    before = signal.signal(signal.SIGUSR1, close)
    # If the close comes first, the publish fails all the same.
    timer = threading.Timer(0.5, close if closer == "thread" else lambda: signal.raise_signal(signal.SIGUSR1))
    timer.start()
    try:
        with pytest.raises(reshard.InvalidArgument, match="closed"):
            early.publish(step=2, timeout=PATIENCE)
    finally:
        timer.join()
        signal.signal(signal.SIGUSR1, before)
    assert outcomes == [reshard.Timeout]


def test_apply_keeps_its_timeout_beside_another_threads_apply(own_cluster, model):
    source, out = np.arange(100_000), np.zeros(100_000, np.int64)
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(1) as pool:
        writer, reader = store.writer(model, [Shard("w", source)]), store.reader(model, [Shard("w", out)])
        reader.fetch(writer.publish().wait(PATIENCE))
        source[::100] += 1
        staged = reader.stage(writer.publish().wait(PATIENCE))
        out[:] = 0
        with own_cluster.paused():
            first, message = pool.submit(staged.apply, PATIENCE), ""
            while "another thread" not in message:
                assert not first.done()
                with pytest.raises(reshard.Timeout) as raised:
                    staged.apply(timeout=0.1)
                message = str(raised.value)
        assert first.result() == 2
    assert np.array_equal(out, source)


def test_a_failure_that_a_later_commit_has_overtaken_is_not_raised_at_the_end(cluster, store, model):
    with reshard.connect(cluster.url) as own:
        unaware, failing = open_two([own, store], model)
        unaware.publish(step=1)
        failing.abandon("the loss is NaN")
        unaware, failing = open_two([own, store], model)
        commits = [writer.publish(step=2) for writer in (unaware, failing)]
        assert [commit.wait(PATIENCE) for commit in commits] == [1, 1]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_new_writer_lets_its_stores_last_publish_commit(cluster, store, model, ranks):
    array, pins = np.random.default_rng(0).integers(0, 2**62, 500_000), ["a", "b", "c", "d"]
    launches = [store.launch() if ranks > 1 else None for _ in pins]

    def job(rank):
        with reshard.connect(cluster.url) as own:
            for step, (pin, launch) in enumerate(zip(pins, launches, strict=True)):
                shards = [Shard(f"w{rank}", array * (step + 1), shape=array.shape)]
                own.writer(model, shards, rank=rank, world_size=ranks, launch=launch).publish(
                    step=step, pin=pin
                )

    with ThreadPoolExecutor(ranks) as pool:
        list(pool.map(job, range(ranks)))
    assert [store.info(model, pin).step for pin in pins] == [0, 1, 2, 3]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_failure_that_no_rank_has_seen_is_raised_despite_later_commits(cluster, store, model, ranks):
    store.writer(model, [Shard("w", np.zeros(1))]).publish(pin="best").wait(PATIENCE)
    own = reshard.connect(cluster.url)
    for step, pin in enumerate(["best", "other"]):
        for writer in (
            open_two([own, own], model) if ranks > 1 else [own.writer(model, [Shard("w", np.ones(1))])]
        ):
            writer.publish(step=step, pin=pin)
    with pytest.raises(reshard.Conflict, match="best"):
        own.close(PATIENCE)
    assert store.info(model, "other").saved
    own.close()


def test_closing_a_store_waits_for_an_earlier_writers_version(model):
    with running(5) as cluster, reshard.connect(node=False) as store:
        own, array = reshard.connect(node=False), np.arange(1000)
        writer = own.writer(model, [Shard("w", array)])
        writer.publish().wait(PATIENCE)
        cluster.wait_until_healthy()
        holder = json.loads(subprocess.check_output([*COMMAND, "show", model, "--json"]))["stores"][0]
        (paused,) = (it["pid"] for it in cluster.nodes if it["address"] == holder["address"])
        os.kill(paused, signal.SIGSTOP)
        try:
            array[5] += 1
            best = writer.publish(pin="best").wait(PATIENCE, saved=False)
            del writer
            own.writer(model, [Shard("merged", np.ones(8))]).publish().wait(PATIENCE, saved=False)
            own.close()
            assert store.info(model, best).saved
        finally:
            os.kill(paused, signal.SIGCONT)


def test_a_store_still_knows_its_versions_outcomes_after_many_writers(cluster, model):
    array = np.arange(1000)
    with reshard.connect(cluster.url) as own:
        # That is more than the catalog remembers.
        for step in range(300):
            array[step] += 1
            last = own.writer(model, [Shard("w", array)]).publish()
    assert last.wait(0) == 300
