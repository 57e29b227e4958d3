"""Threads, asyncio, signals, forks and exits."""

import asyncio
import os
import signal
import subprocess
import sys
import textwrap
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard

PRELUDE = """
import os, sys, threading, time
import numpy as np
import reshard
from reshard import Shard
model, store, array = sys.argv[1], reshard.connect(), np.ones(8)
shards = [Shard("w", array, shape=(8,))]
"""


def start(script, model):
    command = [sys.executable, "-u", "-c", PRELUDE + textwrap.dedent(script), model]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    # A shell's background job inherits SIGINT ignored, and Python leaves it so.
    return subprocess.Popen(
        command, text=True, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL), **pipes
    )


def finish(process, timeout=120):
    try:
        output, errors = process.communicate("\n", timeout=timeout)
    finally:
        process.kill()
    return process.returncode, output, errors


def test_importing_is_light():
    script = "import sys, reshard; print(sorted({'numpy', 'torch', 'ml_dtypes'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_a_small_rank_costs_one_thread_and_a_large_one_uses_more_cores(cluster, model):
    script = """
        def threads(name):
            tasks = os.listdir("/proc/self/task")
            return [open(f"/proc/self/task/{task}/comm").read() for task in tasks].count(name + "\\n")
        store.latest(model)
        store.reader(model, shards).stage(after=0, wait=False)
        print(threads("reshard"), threads("reshard-bulk"))
        store.writer(model, [Shard("w", np.ones(5 << 20))]).publish().wait()
        print(threads("reshard-bulk") >= min(2, len(os.sched_getaffinity(0))))
    """
    assert finish(start(script, model)) == (0, "1 0\nTrue\n", "")


def test_threads_share_a_store_and_never_see_two_versions(store, model):
    source = np.zeros((8, 4096), np.int64)
    writer = store.writer(model, [Shard(f"t{i}", row) for i, row in enumerate(source)])

    def follow():
        out, version = np.zeros_like(source), 0
        with store.reader(model, [Shard(f"t{i}", row) for i, row in enumerate(out)]) as reader:
            while version < 40:
                version = reader.fetch(after=version, timeout=60)
                assert (out == version).all()

    with ThreadPoolExecutor(8) as pool:
        followers = [pool.submit(follow) for _ in range(8)]
        for version in range(1, 41):
            source[:] = version
            writer.publish()
        for follower in followers:
            follower.result()


def test_closing_ends_a_wait_in_another_thread(store, model):
    reader = store.reader(model, [Shard("w", np.zeros(8))])
    threading.Timer(0.3, reader.close).start()
    with pytest.raises(reshard.InvalidArgument, match="closed"):
        reader.fetch(after=0)
    threading.Timer(0.3, store.close).start()
    with pytest.raises(reshard.InvalidArgument, match="closed"):
        store.hold(model, after=0)


def test_memory_cannot_move_during_a_read(own_cluster, model):
    with reshard.connect(own_cluster.url) as store, ThreadPoolExecutor(1) as pool:
        store.writer(model, [Shard("w", np.ones(8))]).publish().wait()
        held, out = store.hold(model), np.zeros(8)
        with own_cluster.paused():
            reading = pool.submit(held.read, [Shard("w", out[:])])
            while not weakref.getweakrefcount(out):
                time.sleep(0.01)
            with pytest.raises(ValueError, match="cannot resize"):
                out.resize(1 << 20, refcheck=False)
        reading.result()
        assert out.all()


def test_asyncio_waits_without_blocking_and_cancels_cleanly(store, model):
    abandoned, out = np.zeros(8), np.zeros(8)
    writer = store.writer(model, [Shard("w", np.ones(8))])

    async def main():
        fetch = store.reader(model, [Shard("w", out)]).fetch
        fetching = asyncio.create_task(reshard.to_thread(fetch, after=0))
        with pytest.raises(reshard.NotFound):
            await reshard.to_thread(store.info, model)
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.2):
                await reshard.to_thread(store.reader(model, [Shard("w", abandoned)]).fetch, after=0)
        await reshard.to_thread(writer.publish)
        return await fetching

    assert asyncio.run(main()) == 1
    assert out.all() and not abandoned.any()


@pytest.mark.parametrize(
    "wait",
    [
        "store.reader(model, shards).fetch(after=0)",
        "store.hold(model, after=0)",
        "store.writer(model, shards, rank=0, world_size=2, launch=store.launch())",
        "import asyncio; asyncio.run(reshard.to_thread(store.hold, model, after=0))",
        """
launch = store.launch()
idle = threading.Thread(target=lambda: globals().update(
    other=reshard.connect().writer(model, [], rank=1, world_size=2, launch=launch)))
idle.start()
with store, store.writer(model, shards, rank=0, world_size=2, launch=launch) as writer:
    writer.publish(step=1).wait()""",
    ],
)
def test_ctrl_c_ends_a_wait(cluster, model, wait):
    process = start(f"print()\n{wait}", model)
    process.stdout.readline()
    time.sleep(1)
    process.send_signal(signal.SIGINT)
    code, _, errors = finish(process, timeout=30)
    assert (code, errors.splitlines()[-1]) == (-signal.SIGINT, "KeyboardInterrupt")


def test_after_a_fork_inherited_handles_fail_and_the_parents_work(cluster, model):
    script = """
        writer, reader = store.writer(model, shards), store.reader(model, shards)
        commit = writer.publish()
        staged, held = reader.stage(commit.wait()), store.hold(model)
        if os.fork() == 0:
            calls = [writer.publish, reader.fetch, commit.wait, staged.apply, staged.ready, store.models]
            for call in [*calls, lambda: held.read(shards)]:
                try:
                    call()
                except reshard.InvalidArgument as error:
                    print("fork" in str(error))
            staged.close(), writer.close(), store.close()
            del writer, reader, commit, staged, held, store, calls, call
            print(reshard.connect().get(model, "w").sum())
            sys.exit()
        print(os.wait()[1], staged.apply(), reader.fetch(writer.publish().wait()))
    """
    assert finish(start(script, model)) == (0, "True\n" * 7 + "8.0\n0 1 2\n", "")


def test_a_process_exits_cleanly_while_daemon_threads_are_in_calls(cluster, model):
    script = """
        store.writer(model, shards).publish().wait()
        busy = threading.Barrier(21)
        def keep_reading():
            busy.wait()
            while True:
                store.get(model, "w")
        def wait_for_ever():
            busy.wait()
            store.hold(model, after=10**6)
        for target in [keep_reading] * 4 + [wait_for_ever] * 16:
            threading.Thread(target=target, daemon=True).start()
        busy.wait()
        store.get(model, "w")
    """
    # Python ends such a thread only if it asks for the GIL late in the exit.
    assert [finish(start(script, model))[0] for _ in range(8)] == [0] * 8


def test_children_forked_from_a_busy_parent_can_connect(cluster, model):
    script = """
        import signal
        big = [Shard("w", np.ones(5 << 20))]
        store.writer(model, big).publish().wait()
        def keep_busy():
            while True:
                store.get(model, "w", index=np.s_[:64])
        for target in [keep_busy] * 2 + [lambda: store.hold(model, after=9)] * 16:
            threading.Thread(target=target, daemon=True).start()
        for _ in range(30):
            if os.fork() == 0:
                signal.alarm(60)
                own = reshard.connect(node=False)
                reads = [threading.Thread(target=own.latest, args=[model]) for _ in range(24)]
                [read.start() for read in reads], [read.join() for read in reads]
                sys.exit(0 if own.get(model, "w").all() else 1)
            assert os.wait()[1] == 0
    """
    assert finish(start(script, model), timeout=400) == (0, "", "")


def test_a_forked_child_does_not_keep_its_dead_parents_rank_alive(store, model):
    script = """
        writer = store.writer(model, shards, rank=1, world_size=2, launch="LAUNCH")
        if os.fork() == 0:
            sys.stdin.readline()
            os._exit(0)
        print()
        time.sleep(600)
    """
    launch = store.launch()
    process = start(script.replace("LAUNCH", launch), model)
    commit = store.writer(model, [], rank=0, world_size=2, launch=launch).publish(step=1)
    process.stdout.readline()
    os.kill(process.pid, signal.SIGKILL)
    try:
        with pytest.raises(reshard.Conflict, match="rank 1"):
            commit.wait(timeout=90)
    finally:
        finish(process)


def test_a_forked_child_does_not_keep_its_dead_parents_hold(cluster, store, model):
    script = """
        staged = store.reader(model, shards).stage()
        if os.fork() == 0:
            sys.stdin.readline()
            os._exit(0)
        print()
        time.sleep(600)
    """

    def is_held():
        return any(hold["model"] == model for hold in cluster.status()["holds"])

    store.writer(model, [Shard("w", np.ones(8))]).publish().wait()
    process = start(script, model)
    try:
        process.stdout.readline()
        assert is_held()
        os.kill(process.pid, signal.SIGKILL)
        deadline = time.monotonic() + 60
        while is_held():
            assert time.monotonic() < deadline
            time.sleep(0.1)
    finally:
        finish(process)


@pytest.mark.parametrize("before_exit", ["", "del store, writer, held"])
def test_an_exit_finishes_a_publish_and_releases_holds(cluster, store, model, before_exit):
    script = f"""
        store = reshard.connect(node=False)
        writer = store.writer(model, shards)
        held = store.hold(model, writer.publish().wait())
        writer.publish()
        {before_exit}
    """
    assert finish(start(script, model)) == (0, "", "")
    assert store.latest(model) == 2
    assert [hold for hold in cluster.status()["holds"] if hold["model"] == model] == []


def test_an_exit_does_not_wait_for_a_silent_cluster_or_for_daemon_threads(own_cluster, model):
    script = """
        writer = store.writer(model, shards)
        held = store.hold(model, writer.publish().wait())
        threading.Thread(target=store.reader(model, shards).fetch, kwargs={"after": 9}, daemon=True).start()
        print()
        sys.stdin.readline()
        writer.publish()
    """
    process = start(script, model)
    process.stdout.readline()
    with own_cluster.paused():
        code, _, errors = finish(process, timeout=25)
    assert code == 0
    assert "may be lost" in errors and "Traceback" not in errors


def test_sync_goes_on_while_each_node_in_turn_is_killed(own_cluster, model):
    source, out = np.zeros((64, 4096), np.int32), np.zeros((64, 1024), np.int32)
    with reshard.connect(own_cluster.url) as store:
        writer = store.writer(model, [Shard("w", source)])
        reader = store.reader(model, [Shard("w", out, offset=(0, 1024))])
        for version in range(1, 4):
            source[:] = version
            commit = writer.publish()
            own_cluster.kill(version - 1)
            assert reader.fetch(commit.wait(timeout=120), timeout=120) == version
            assert (out == version).all()
            own_cluster.restart(version - 1)
            own_cluster.wait_until_healthy()


@pytest.mark.parametrize("closed", ["writer", "store"])
def test_close_in_an_exit_handler_after_reshards_own_waits_for_the_commit(own_cluster, model, closed):
    script = f"""
        import atexit
        def close():
            print("closing")
            try:
                {closed}.close()
            except reshard.Conflict:
                print("refused")
        atexit.register(close)
        atexit.register(reshard._native.shut_down)
        writer = store.writer(model, shards)
        writer.publish(pin="best").wait()
        print()
        sys.stdin.readline()
        writer.publish(pin={"best" if closed == "store" else "last"!r})
    """
    process = start(script, model)
    process.stdout.readline()
    with own_cluster.paused():
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "closing\n"
    assert finish(process)[:2] == (0, "refused\n" * (closed == "store"))
    with reshard.connect(own_cluster.url) as store:
        assert closed == "store" or store.info(model, "last").saved


def test_an_exit_waits_for_a_daemon_thread_that_is_in_a_log_handler(cluster, model):
    script = """
        import atexit, logging
        entered, left = threading.Event(), threading.Event()
        class Slow(logging.Handler):
            def emit(self, record):
                if threading.current_thread().daemon:
                    entered.set()
                    time.sleep(1)
                    left.set()
            def createLock(self):
                self.lock = threading.Semaphore(9)
        logging.basicConfig(level=logging.INFO, handlers=[Slow()])
        atexit.register(lambda: print(left.is_set()))
        atexit.register(reshard._native.shut_down)
        threading.Thread(target=reshard.connect, daemon=True).start()
        entered.wait()
    """
    assert finish(start(script, model)) == (0, "True\n", "")
