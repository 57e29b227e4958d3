"""A worker in a container, with its node's socket and no network."""

import contextlib
import os
import signal
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

import reshard
from reshard._files import file_shards

from .rig import PATIENCE, Remote, until

#: The seconds after which a hold that nobody renews counts as silent.
HOLD_LEASE = 30


@pytest.fixture
def start(make_cluster):
    """Gives the cluster, the worker, which has version 1, and a function that publishes a sparse step."""

    def start():
        cluster, array = make_cluster(["voter"] * 3 + ["stager"]).up(), np.arange(100_000)
        writer = cluster.connect().writer("m", [reshard.Shard("w", array)])

        def step():
            array[::100] += 1
            return writer.publish().wait(PATIENCE), int(array.sum())

        def popen(command, **options):
            return cluster.hosts[3].popen(["unshare", "--net", *command], **options)

        worker = Remote(SimpleNamespace(popen=popen))
        worker("out = np.zeros(100_000, np.int64); store = reshard.connect()\n0")
        worker("reader = store.reader('m', [reshard.Shard('w', out)])\n0")
        first = step()
        assert worker("reader.fetch(), int(out.sum())") == str(first)
        return cluster, worker, step

    return start


def test_it_finishes_a_removed_version_though_its_arrays_have_changed(start):
    cluster, worker, step = start()
    second = step()
    assert worker("staged = reader.stage(2)\nstaged.version") == "2"
    cluster.connect().remove("m", 2)
    assert worker(f"out[:] = 0\nstaged.apply({PATIENCE}), int(out.sum())") == str(second)
    assert worker("store.hold('m', 2)").startswith("NotFound")


def test_its_node_gives_it_no_way_into_the_hosts_network(start):
    cluster, worker, _ = start()
    assert worker("held = store.hold('m', 1)\nheld.version") == "1"

    def sockets(process):
        found = set()
        for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                found.add(os.readlink(descriptor))
        return {it for it in found if it.startswith("socket:")}

    assert sockets(worker.process)
    assert not sockets(worker.process) & sockets(cluster.hosts[3].node)


def test_its_wait_outlasts_a_pause_and_a_restart_of_its_node_which_then_renews_its_hold(start):
    cluster, worker, step = start()
    host = cluster.hosts[3]
    worker("held = store.hold('m', 1)\n0")
    worker.send(f"reader.fetch(after=1, timeout={3 * PATIENCE}), int(out.sum())")
    host.node.send_signal(signal.SIGSTOP)
    time.sleep(7)
    host.node.send_signal(signal.SIGCONT)
    host.stop(signal.SIGTERM)
    stopped = time.monotonic()
    cluster.up([host])
    second = step()
    assert worker.receive() == str(second)

    time.sleep(max(0, stopped + HOLD_LEASE + 5 - time.monotonic()))

    def is_renewed():
        return any(
            it["version"] == 1 and it["silent"] < it["holds"] for it in cluster.status().get("holds", ())
        )

    until(is_renewed, "the new node to renew the hold")


def test_it_applies_a_version_that_was_staged_before_its_node_restarted(start):
    cluster, worker, step = start()
    second = step()
    assert worker("staged = reader.stage(2)\nstaged.version") == "2"
    cluster.hosts[3].stop(signal.SIGTERM)
    cluster.up(cluster.hosts[3:])
    assert worker(f"out[:] = 0\nstaged.apply({PATIENCE}), int(out.sum())") == str(second)


def test_an_engine_there_compares_a_versions_config(start):
    cluster, worker, _ = start()
    files = file_shards({"config.json": '{"model_type": "gemma"}'})
    with cluster.connect().writer("c", [reshard.Shard("w", np.zeros(1)), *files]) as writer:
        writer.publish().wait(PATIENCE)
    worker("import transformers; from reshard._engines.settings import Settings\n0")
    worker("settings = Settings(transformers.LlamaConfig(), '.', None)\n0")
    assert 'model_type="gemma"' in worker(f"settings.check(store, 'c', store.hold('c').info, {PATIENCE})")
