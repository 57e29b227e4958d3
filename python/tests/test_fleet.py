"""Who has which version."""

import json
import os
import pickle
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
            assert_held_up(store, model, 2, '"a" has 1', count=1)
            store.pin(model, 1, "prod")
            assert store.wait_applied(model, "prod", names=["a"]) == ["a"]
            until_listed(store, model, [("a", 1, "pinned")])

            staged.copy([Shard("w", array[:4], offset=(0,))])
            assert_held_up(store, model, 1, '"a" has none', names=["a"])
            staged.apply()
            store.wait_applied(model, 2, count=1)
            reader.rebind([Shard("w", np.zeros(8))])
            assert_held_up(store, model, 2, '"a" has none', names=["a"])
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
    assert store.wait_applied(model, 2, count=2) == names[:2]
    assert store.wait_applied(model, 2, count=1, match="rollout-*") == names[1:2]
    words = 'match "rollout-*" have it, and 2 must; "rollout-1/tp-0" has none'
    assert_held_up(store, model, 2, words, count=2, match="rollout-*")
    assert_held_up(store, model, 2, 'no listed reader matches "rollout"', count=1, match="rollout")
    readers[2].fetch()
    store.wait_applied(model, 2, count=2, match="rollout-[01]*")
    assert_held_up(store, model, 2, f'3 of 4 have it, and 4 must; "{readers[3].name}" has none', count=4)


@pytest.mark.usefixtures("two_versions")
def test_a_wait_takes_names_and_its_timeout_tells_who_confirmed(store, model):
    readers = {name: store.reader(model, [Shard("w", np.zeros(8))], name=name) for name in "abc"}
    for name, version in {"a": 2, "b": 1, "c": 2}.items():
        readers[name].fetch(version)
    assert store.wait_applied(model, 2, names={"c": 0, "a": 0}.keys()) == ["a", "c"]
    assert store.wait_applied(model, 2, names=list("abc"), count=2) == ["a", "c"]
    assert store.wait_applied(model, 2, names=[]) == []
    for among in {"names": list("abcd")}, {"count": 3}:
        deadline, confirmed = time.monotonic() + 90, None
        while confirmed != ["a", "c"]:
            with pytest.raises(reshard.Timeout) as caught:
                store.wait_applied(model, 2, timeout=0, **among)
            confirmed = pickle.loads(pickle.dumps(caught.value)).confirmed
            assert set(confirmed) <= {"a", "c"} and time.monotonic() < deadline


@pytest.mark.usefixtures("two_versions")
@pytest.mark.parametrize("node", [True, False])
def test_a_paused_process_never_counts_and_a_killed_one_drops_out(store, model, node):
    command = [sys.executable, "-c", WORKER, model, str(node)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        try:
            assert worker.stdout.readline() == b"2\n"
            store.wait_applied(model, 2, count=1)
            worker.send_signal(signal.SIGSTOP)
            os.waitpid(worker.pid, os.WUNTRACED)
            assert_held_up(store, model, 2, '"other" doesn\'t answer', count=1)
            worker.send_signal(signal.SIGCONT)
            store.wait_applied(model, 2, count=1)
        finally:
            worker.kill()
    until_listed(store, model, [])


@pytest.mark.usefixtures("two_versions")
def test_the_command_shows_names_as_text(store, model):
    name = "a\n\x1b[31m\tb"
    with store.reader(model, [Shard("w", np.zeros(8))], name=name) as reader:
        reader.fetch(1)
        store.wait_applied(model, 1, count=1)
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
        (lambda store: store.wait_applied("m", None, count=1), "version must be"),
        (lambda store: store.wait_applied("m", 0, count=1), "a version is 1 to"),
        (lambda store: store.wait_applied("m", 1, count=-1), "count must be"),
        (lambda store: store.wait_applied("m", 1, match=["a"]), "match must be a string"),
        (lambda store: store.wait_applied("m", 1, match="a["), "no pattern"),
        (lambda store: store.wait_applied("m", 1), r"pass count=N, or names=\["),
        (lambda store: store.wait_applied("m", 1, match="a*"), "pass count=N"),
        (lambda store: store.wait_applied("m", 1, names="abc"), "names must be a list"),
        (lambda store: store.wait_applied("m", 1, names=3), "names must be a list"),
        (lambda store: store.wait_applied("m", 1, names=[3]), "a reader's name must be a string"),
    ],
)
def test_bad_arguments_are_named(store, call, words):
    with pytest.raises(reshard.InvalidArgument, match=words):
        call(store)
