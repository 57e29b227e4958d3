"""Who has which version."""

import json
import os
import signal
import socket
import subprocess
import sys
import time

import numpy as np
import pytest
from conftest import COMMAND

import reshard
from reshard import Shard

WORKER = """
import sys, numpy, reshard
store = reshard.connect(node=sys.argv[2] == "True")
reader = store.reader(sys.argv[1], [reshard.Shard("w", numpy.zeros(8))], name="other")
print(reader.fetch(), flush=True)
sys.stdin.read()
"""


@pytest.fixture
def two_versions(store, model):
    weights = np.zeros(8)
    with store.writer(model, [Shard("w", weights)]) as writer:
        for number in (1, 2):
            weights[:] = number
            writer.publish().wait()


def until_listed(store, model, expected):
    deadline = time.monotonic() + 90
    while (found := [(it.name, it.version, it.state) for it in store.readers(model)]) != expected:
        assert time.monotonic() < deadline, found


def assert_held_up(store, model, version, words, **among):
    """No wait succeeds, and one that the catalog answers in time has these words."""
    deadline = time.monotonic() + 90
    while True:
        with pytest.raises(reshard.Timeout) as caught:
            store.wait_applied(model, version, timeout=0.2, **among)
        if words in str(caught.value):
            return
        assert time.monotonic() < deadline, caught.value


@pytest.mark.usefixtures("two_versions")
@pytest.mark.parametrize("node", [True, False])
def test_a_reader_is_listed_with_what_its_arrays_hold(store, model, node):
    array = np.zeros(8)
    with reshard.connect(node=node) as own:
        reader = own.reader(model, [Shard("w", array)], name="a")
        until_listed(store, model, [("a", None, "empty")])
        reader.fetch(1)
        with reader.stage(2) as staged:
            staged.copy([Shard("w", np.zeros(8))])
            until_listed(store, model, [("a", 1, "behind")])
            assert_held_up(store, model, 2, '"a" has 1')
            store.pin(model, 1, "prod")
            store.wait_applied(model, "prod")
            until_listed(store, model, [("a", 1, "pinned")])

            staged.copy([Shard("w", array[:4], offset=(0,))])
            assert_held_up(store, model, 1, '"a" has none')
            staged.apply()
            store.wait_applied(model, 2)
            reader.rebind([Shard("w", np.zeros(8))])
            assert_held_up(store, model, 2, '"a" has none')
        reader.fetch()
        until_listed(store, model, [("a", 2, "current")])
        reader.close()
        until_listed(store, model, [])


@pytest.mark.usefixtures("two_versions")
def test_a_wait_takes_a_count_and_a_pattern(store, model):
    names = ["eval", "rollout-0/tp-0", "rollout-1/tp-0", None]
    readers = [store.reader(model, [Shard("w", np.zeros(8))], name=name) for name in names]
    assert readers[3].name == f"{socket.gethostname()}:{os.getpid()}"
    readers[0].fetch()
    readers[1].fetch()
    store.wait_applied(model, 2, count=2)
    store.wait_applied(model, 2, count=1, match="rollout-*")
    assert_held_up(store, model, 2, 'match "rollout-*" have it; "rollout-1/tp-0" has none', match="rollout-*")
    assert_held_up(store, model, 2, 'no open reader matches "rollout"', match="rollout")
    readers[2].fetch()
    store.wait_applied(model, 2, match="rollout-[01]*")
    assert_held_up(store, model, 2, f'3 of 4 have it; "{readers[3].name}" has none')


@pytest.mark.usefixtures("two_versions")
@pytest.mark.parametrize("node", [True, False])
def test_a_paused_process_never_counts_and_a_killed_one_drops_out(store, model, node):
    command = [sys.executable, "-c", WORKER, model, str(node)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        try:
            assert worker.stdout.readline() == b"2\n"
            store.wait_applied(model, 2)
            worker.send_signal(signal.SIGSTOP)
            os.waitpid(worker.pid, os.WUNTRACED)
            assert_held_up(store, model, 2, '"other" doesn\'t answer', count=1)
            worker.send_signal(signal.SIGCONT)
            store.wait_applied(model, 2)
        finally:
            worker.kill()
    until_listed(store, model, [])


@pytest.mark.usefixtures("two_versions")
def test_the_command_shows_names_as_text(store, model):
    name = "a\n\x1b[31m\tb"
    with store.reader(model, [Shard("w", np.zeros(8))], name=name) as reader:
        reader.fetch(1)
        store.wait_applied(model, 1)
        listed = json.loads(subprocess.check_output([*COMMAND, "readers", model, "--json"]))
        text = subprocess.check_output([*COMMAND, "readers", model], text=True)
    [found] = listed["readers"]
    assert (listed["newest"], found["name"], found["version"], found["behind"]) == (2, name, 1, 1)
    assert text.splitlines()[-1].split()[:4] == [r"a\n\u{1b}[31m\tb", found["host"], "1", "1"]
    mistyped = subprocess.run([*COMMAND, "readers", f"{model}x"], capture_output=True, text=True)
    assert (mistyped.returncode, "there is no model" in mistyped.stderr) == (3, True)


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda store: store.reader("m", [], name=""), "reader name has 1 to 512 bytes"),
        (lambda store: store.reader("m", [], name="x" * 513), "reader name has 1 to 512 bytes"),
        (lambda store: store.reader("m", [], name=7), "a reader's name must be a string"),
        (lambda store: store.readers(""), "model name"),
        (lambda store: store.wait_applied("m", None), "version must be"),
        (lambda store: store.wait_applied("m", 0), "a version is 1 to"),
        (lambda store: store.wait_applied("m", 1, count=-1), "count must be"),
        (lambda store: store.wait_applied("m", 1, match=["a"]), "match must be a string"),
        (lambda store: store.wait_applied("m", 1, match="a["), "no pattern"),
    ],
)
def test_bad_arguments_are_named(store, call, words):
    with pytest.raises(reshard.InvalidArgument, match=words):
        call(store)
