"""A poll gives nothing of a version that was removed since the last one."""

import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from conftest import is_stopped
from faults.rig import PATIENCE, publish, until
from known import known_bug

import reshard


@pytest.mark.parametrize("has_node", [False, True])
def test_a_poll_drops_the_version_that_was_removed_since_the_last(store, model, has_node):
    for value in (1, 2):
        publish(store, model, value)
    with reshard.connect(node=has_node) as own:
        out = np.zeros(1024, np.int32)
        watcher, other = (own.reader(model, [reshard.Shard("w", it)]) for it in (out, out.copy()))
        for staged in watcher.stage(after=1), other.stage(2):
            with staged:
                staged._native.set_aside()
        store.remove(model, 2)
        publish(store, model, 3)
        assert watcher.fetch(after=1, timeout=PATIENCE) == 3 and set(out) == {3}
        with pytest.raises(reshard.NotFound):
            other.fetch(2, timeout=PATIENCE)


def test_a_poll_that_never_waits_is_told_of_a_removal_too(store, model):
    publish(store, model, 1)
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])

        def poll():
            try:
                with reader.stage(1, timeout=0) as staged:
                    staged._native.set_aside()
                    return staged.version
            except (reshard.Timeout, reshard.NotFound) as error:
                return type(error)

        until(lambda: poll() == 1, "the version")
        store.remove(model, 1)
        until(lambda: poll() is reshard.NotFound, "the news of its removal")


POLLER = """
import numpy as np, reshard

with reshard.connect() as store:
    reader = store.reader(input(), [reshard.Shard("w", np.zeros(1024, np.int32))])
    with reader.stage(1) as staged:
        staged._native.set_aside()
    input("staged\\n")
    try:
        print(reader.fetch(1, timeout=0.1), flush=True)
    except (reshard.Timeout, reshard.NotFound):
        print("nothing", flush=True)
    input()
    try:
        print(reader.fetch(1))
    except reshard.NotFound:
        print("removed")
"""
#: For how long a reader trusts the catalog's word that a version exists.
TRUSTS_S = 2


@pytest.mark.parametrize(("away_s", "removes"), [(TRUSTS_S, True), (TRUSTS_S, False), (0, True)])
def test_a_reader_that_cannot_hear_of_a_removal_waits_for_the_catalog(own_cluster, model, away_s, removes):
    def tell(line: str) -> str:
        print(line, file=poller.stdin, flush=True)
        return poller.stdout.readline().strip()

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with reshard.connect() as store, subprocess.Popen([sys.executable, "-c", POLLER], **pipes) as poller:
        publish(store, model, 1)
        assert tell(model) == "staged"
        poller.send_signal(signal.SIGSTOP)
        try:
            until(lambda: is_stopped(poller.pid), "the poller to stop")
            if removes:
                store.remove(model, 1)
            time.sleep(away_s)
            with own_cluster.paused():
                poller.send_signal(signal.SIGCONT)
                assert tell("") == "nothing"
        finally:
            poller.send_signal(signal.SIGCONT)
        assert tell("") == ("removed" if removes else "1")


SLEEPER = """
import contextlib, itertools, sys, numpy as np, reshard

def poll(reader, **arguments):
    with contextlib.suppress(reshard.Timeout, reshard.NotFound):
        return reader.fetch(**arguments)

model, polls = sys.argv[1], []
choices = [{"after": 1}, {"version": 2}, {"version": "prod"}, {"version": "prod", "changed_from": 1}]
for has_node, choice, timeout in itertools.product([False, True], choices, [0, 0.01, 0.5]):
    reader = reshard.connect(node=has_node).reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])
    reader.fetch(1)
    polls.append((reader, choice, timeout))
input("ready\\n")
for reader, choice, _ in polls:
    poll(reader, **choice, timeout=0.02)
input("asked\\n")
for _ in range(3):
    for reader, choice, timeout in sorted(polls, key=lambda it: it[2]):
        poll(reader, **choice, timeout=timeout)
print([(choice, timeout) for reader, choice, timeout in polls if reader.version != 1])
"""


def test_a_hold_that_was_granted_during_a_pause_proves_nothing_after_it(own_cluster, model):
    def tell() -> str:
        print(file=sleeper.stdin, flush=True)
        return sleeper.stdout.readline().strip()

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with reshard.connect() as store:
        for value in (1, 2):
            publish(store, model, value)
        store.pin(model, 2, "prod")
        with subprocess.Popen([sys.executable, "-c", SLEEPER, model], **pipes) as sleeper:
            try:
                assert sleeper.stdout.readline() == "ready\n"
                with own_cluster.paused():
                    assert tell() == "asked"
                    sleeper.send_signal(signal.SIGSTOP)
                    until(lambda: is_stopped(sleeper.pid), "the worker to stop")
                until(lambda: any(it["version"] == 2 for it in own_cluster.status()["holds"]), "its holds")
                store.pin(model, 1, "prod", move=True)
                store.remove(model, 2)
                sleeper.send_signal(signal.SIGCONT)
                assert tell() == "[]"
            finally:
                sleeper.kill()


def test_a_poll_does_not_raise_for_a_version_that_has_come_and_gone(store, model):
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])
        with pytest.raises(reshard.Timeout):
            reader.fetch(after=0, timeout=0)
        with store.writer(model, [reshard.Shard("other", np.zeros(4))]) as mistake:
            mistake.publish().wait()
        until(reader._native.misfit, "the poll's work to fail")
        store.remove(model, 1)
        publish(store, model, 2)
        assert reader.fetch(after=0, timeout=PATIENCE) == 2


def test_work_that_no_call_waits_for_has_only_a_lease(cluster, store, model):
    def holds():
        return [(it["holds"], it["leases"]) for it in cluster.status()["holds"] if it["model"] == model]

    publish(store, model, 1)
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])
        with pytest.raises(reshard.Timeout):
            reader.stage(after=1, timeout=0.1)
        with pytest.raises(reshard.Timeout):
            reader.stage(after=1, timeout=0.1)
        publish(store, model, 2)
        until(holds, "the work's hold")
        assert holds() == [(1, 1)]
        with reader.stage(after=1, timeout=PATIENCE):
            assert holds() == [(1, 0)]


def test_a_poll_that_times_out_over_the_last_step_leaves_only_a_lease(cluster, store, model):
    def lasting():
        return [it["holds"] - it["leases"] for it in cluster.status()["holds"] if it["model"] == model]

    publish(store, model, 1)
    with reshard.connect() as own:
        reader = own.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])

        def poll():
            try:
                return reader.stage(after=0, timeout=0)
            except reshard.Timeout:
                assert not any(lasting())

        until(poll, "the version").close()


@pytest.mark.parametrize("has_node", [False, True])
def test_a_poll_whose_last_step_gets_no_answer_gives_up_its_hold(own_cluster, model, has_node):
    with reshard.connect(node=has_node) as store:
        publish(store, model, 1)
        reader = store.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))])

        def times_out_in_the_last_step():
            with own_cluster.paused(), pytest.raises(reshard.Timeout) as raised:
                reader.stage(1, timeout=0)
            return "until it is closed" in str(raised.value)

        until(times_out_in_the_last_step, "the version to be staged")
        until(lambda: not own_cluster.status()["holds"], "the hold to go")
        assert reader.stage(1, timeout=PATIENCE).version == 1


@known_bug("short-stage-poll-holds-for-good", AssertionError, "a lasting hold stays")
def test_work_that_is_set_aside_has_only_a_lease(cluster, store, model):
    publish(store, model, 1)
    with store.reader(model, [reshard.Shard("w", np.zeros(1024, np.int32))]) as reader:
        with reader.stage(after=0) as staged:
            staged._native.set_aside()
        holds = [it for it in cluster.status()["holds"] if it["model"] == model]
        assert all(it["holds"] == it["leases"] for it in holds), "a lasting hold stays"
