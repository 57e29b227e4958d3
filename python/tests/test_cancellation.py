"""Reads that are cancelled or interrupted, and what `reader.version` says."""

import asyncio
import signal
import threading
import time

import numpy as np
import pytest

import reshard
from reshard import Shard


def publish(store, model, value, size=8):
    with store.writer(model, [Shard("w", np.full(size, value, np.int32))]) as writer:
        return writer.publish().wait()


def fetch_then_wait_for_cancellation(reader, task):
    """Stands for a fetch whose copy has begun when the cancellation comes."""
    version = reader.fetch()
    while not task.cancelling():
        time.sleep(0.001)
    return version


def test_a_read_that_finishes_despite_its_timeout_returns(store, model):
    publish(store, model, 7)
    out = np.zeros(8, np.int32)
    reader = store.reader(model, [Shard("w", out)])

    def fetch(loop, timeout, task):
        reader.fetch()
        loop.call_soon_threadsafe(timeout.reschedule, 0)
        while not task.cancelling():
            time.sleep(0.001)
        return reader.version

    async def main():
        async with asyncio.timeout(None) as timeout:
            version = await reshard.to_thread(
                fetch, asyncio.get_running_loop(), timeout, asyncio.current_task()
            )
        # The timeout has ended with its block.
        await asyncio.sleep(0.01)
        return version

    assert asyncio.run(main()) == 1
    assert (out == 7).all()


def test_a_cancellation_that_comes_too_late_for_a_read_ends_the_next_wait(store, model):
    publish(store, model, 7)
    reader, returned = store.reader(model, [Shard("w", np.zeros(8, np.int32))]), []

    async def worker():
        returned.append(
            await reshard.to_thread(fetch_then_wait_for_cancellation, reader, asyncio.current_task())
        )
        await reshard.to_thread(reader.fetch, after=1)

    async def main():
        task = asyncio.create_task(worker())
        while reader.version is None:
            await asyncio.sleep(0.001)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(main())
    assert returned == [1]


def test_reads_that_time_out_at_any_moment_either_return_or_leave_the_arrays(store, model):
    size = 4 << 20
    publish(store, model, 7, size)
    out = np.zeros(size, np.int32)
    reader = store.reader(model, [Shard("w", out)])

    async def returns_within(seconds):
        out[:] = 0
        try:
            async with asyncio.timeout(seconds):
                await reshard.to_thread(reader.fetch)
        except TimeoutError:
            assert not out.any()
            return False
        assert (out == 7).all()
        return True

    async def main():
        # The timeout closes in on the moment of the copy, whatever the machine's speed.
        seconds = 0.001
        for _ in range(100):
            seconds *= 0.8 if await returns_within(seconds) else 1.25

    asyncio.run(main())


def test_the_version_is_right_after_ctrl_c_at_any_moment(store, model):
    size = 4 << 20
    for value in (1, 2):
        publish(store, model, value, size)
    out = np.zeros(size, np.int32)
    reader, seconds = store.reader(model, [Shard("w", out)]), 0.001
    reader.fetch(1)
    for _ in range(60):
        wanted = 3 - reader.version
        ctrl_c = threading.Timer(seconds, signal.pthread_kill, (threading.get_ident(), signal.SIGINT))
        with pytest.raises(KeyboardInterrupt):
            ctrl_c.start()
            reader.fetch(wanted)
            while True:
                time.sleep(0.001)
        assert (out == reader.version).all()
        seconds *= 0.8 if reader.version == wanted else 1.25


def test_the_version_follows_the_arrays(store, model):
    for value in (1, 2):
        publish(store, model, value)
    out = np.zeros(8, np.int32)
    reader = store.reader(model, [Shard("w", out)])
    first, second = reader.stage(1), reader.stage(2)
    assert reader.version is None
    second.apply()
    with pytest.raises(reshard.NotFound):
        reader.fetch(3)
    first.copy([Shard("w", np.zeros(8, np.int32))])
    second.copy([Shard("w", out[2:4], (2,))])
    assert reader.version == 2
    first.copy([Shard("w", out[2:4], (2,))])
    assert reader.version is None
    first.apply()
    assert reader.version == 1
    reader.rebind([Shard("w", np.zeros(8, np.int32))])
    assert reader.version is None
    second.apply()
    reader.close()
    assert reader.version == 2


def test_after_gives_the_newest_version_that_exists(store, model):
    for value in (1, 2, 3):
        publish(store, model, value)
    store.remove(model, 3)
    reader = store.reader(model, [Shard("w", np.zeros(8, np.int32))])
    assert (reader.fetch(after=0, timeout=60), store.hold(model, after=1, timeout=60).version) == (2, 2)
    with pytest.raises(reshard.Timeout):
        reader.fetch(after=2, timeout=0.2)
    assert store.latest(model) == 3
