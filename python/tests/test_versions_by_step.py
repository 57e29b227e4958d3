"""Naming a version by its training step."""

import json
import subprocess
import sys

import numpy as np
import pytest

import reshard
from reshard import Shard


def command(*arguments) -> subprocess.CompletedProcess:
    return subprocess.run([sys.executable, "-m", "reshard", *arguments], capture_output=True, text=True)


def publish(store, model, steps) -> None:
    """Each version's tensor has its step."""
    array = np.zeros(4, np.int64)
    store.configure(model, retain=20)
    with store.writer(model, [Shard("w", array)]) as writer:
        for step in steps:
            array[:] = step
            writer.publish(step=step).wait()


def test_a_step_names_its_version_in_every_call(store, model):
    publish(store, model, [-1, 0, 1, 60, 70])
    assert [store.info(model, f"step:{it}").version for it in (-1, 0, 1, 60, 70)] == [1, 2, 3, 4, 5]
    assert store.get(model, "w", "step:1").tolist() == [1] * 4
    with store.hold(model, "step:60") as held:
        assert held.version == 4
    out = np.full(4, 60, np.int64)
    with store.reader(model, [Shard("w", out)], assume="step:60", name="r") as reader:
        for step, version in [(70, 5), (0, 2), (0, 2)]:
            assert (reader.fetch(f"step:{step}"), out.tolist()) == (version, [step] * 4)
        assert store.wait_applied(model, "step:0", count=1) == ["r"]
    store.wait_saved(model, "step:70")
    store.pin(model, "step:60", "best")
    store.remove(model, "step:1")
    assert (store.info(model, "best").version, store.versions(model)) == (4, [1, 2, 4, 5])
    assert store.info(model, store.revert(model, "step:0")).reverted_to == 2


def test_a_wait_may_begin_at_a_step(store, model):
    publish(store, model, [10, 20])
    store.pin(model, 1, "prod")
    with store.reader(model, [Shard("w", np.zeros(4, np.int64))]) as reader:
        assert (reader.fetch(after="step:10"), reader.fetch("prod", changed_from="step:20")) == (2, 1)
        for call in (
            reader.stage,
            lambda **it: store.hold(model, **it),
            lambda **it: store.lease(model, **it),
        ):
            with call(after="prod") as found:
                assert found.version == 2
            for version, since in [(None, {"after": "step:20"}), ("prod", {"changed_from": "step:10"})]:
                with pytest.raises(reshard.Timeout):
                    call(version=version, **since, timeout=0.1)
            with pytest.raises(reshard.NotFound, match="highest step is 20"):
                call(after="step:30")


def test_a_step_that_several_versions_have_lists_them(store, model):
    publish(store, model, [10, 20])
    publish(store, model, [20])
    store.revert(model, 1)
    with store.reader(model, [Shard("w", np.zeros(4, np.int64))]) as reader:
        for call in (reader.fetch, lambda it: store.info(model, it), lambda it: store.remove(model, it)):
            with pytest.raises(reshard.Conflict, match=r"have step 20: 2 \(run .*\), 3 \(run .*\); name one"):
                call("step:20")
        with pytest.raises(reshard.Conflict, match=r"1 \(run .*\), 4 \(a revert to 1\)"):
            reader.fetch("step:10")
        store.remove(model, 2)
        assert reader.fetch("step:20") == 3


def test_a_bad_or_missing_step_gets_a_clear_error(store, model):
    publish(store, model, [10, 20])
    for name, error, message in [
        ("step:15", reshard.NotFound, "the nearest steps are 10 and 20"),
        ("step:1", reshard.NotFound, "lowest step that it still has is 10"),
        ("step:21", reshard.NotFound, "its highest step is 20"),
        ("step=10", reshard.NotFound, "written as step:60"),
        *((f"step:{it}", reshard.InvalidArgument, "whole number") for it in ("", "x", "1.5", " 1", 2**63)),
    ]:
        with pytest.raises(error, match=message):
            store.get(model, "w", name)
    for pin in (
        lambda: store.pin(model, 1, "step:20"),
        lambda: store.writer(model, [Shard("w", np.zeros(4))]).publish(pin="step:20"),
        lambda: store.hold(model, "step:20", changed_from=0),
    ):
        with pytest.raises(reshard.InvalidArgument, match="would be read as a step"):
            pin()


def test_the_command_takes_and_lists_steps(store, model):
    publish(store, model, [2, 30, 30])
    assert json.loads(command("show", model, "step:2", "--json").stdout)["version"] == 1
    rows = [line.split()[:2] for line in command("ls", model).stdout.splitlines()]
    assert rows == [["VERSION", "STEP"], ["1", "2"], ["2", "30"], ["3", "30"]]
    for name, code, message in [
        ("step:30", 4, "2 versions"),
        ("step:3", 3, "nearest"),
        ("step:x", 2, "whole"),
    ]:
        refused = command("rm", model, name)
        assert (refused.returncode, message in refused.stderr) == (code, True), refused.stderr
    assert store.versions(model) == [1, 2, 3]
