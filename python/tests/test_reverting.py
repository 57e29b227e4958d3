"""Rolling a fleet back: with a revert, or by moving a pin that its workers follow."""

import json
import subprocess
import sys

import numpy as np
import pytest
from conftest import COMMAND

import reshard
from reshard import Shard


@pytest.fixture
def writer(store, model):
    """It has published versions 1 to 3, each of which is full of its number."""
    weights = np.zeros(1000, np.int32)
    with store.writer(model, [Shard("w", weights)]) as writer:
        for step in (1, 2, 3):
            weights[:] = step
            writer.publish(step=step, meta={"loss": 1 / step}).wait()
        yield writer


@pytest.fixture
def worker(store, model):
    array = np.zeros(1000, np.int32)
    with store.reader(model, [Shard("w", array)]) as reader:
        yield reader, array


def test_a_waiting_worker_takes_a_revert_and_the_trainer_goes_on(store, model, writer, worker):
    reader, array = worker
    with reader.stage(after=reader.fetch(), wait=False) as staged:
        assert store.revert(model, 2) == 4
        assert (staged.apply(), set(array)) == (4, {2})
    info = store.info(model)
    assert (info.version, info.reverted_to, info.step, info.meta) == (4, 2, 2, {"loss": 0.5})
    assert store.info(model, 3).reverted_to is None
    assert info.saved is store.info(model, 3).saved is True
    assert writer.publish().wait() == 5
    assert (reader.fetch(after=4), set(array)) == (5, {3})


def test_the_version_after_a_revert_is_not_called_unchanged(store, model, writer):
    assert store.revert(model, 1) == 4
    assert [writer.publish().wait() for _ in range(2)] == [5, 6]
    assert [store.info(model, number).changed_fraction for number in (4, 5, 6)] == [None, None, 0]


def test_the_command_reverts_to_a_pin(cluster, store, model, writer):
    store.pin(model, 1, "good")
    command = [sys.executable, "-m", "reshard", "revert", model, "good", "--json", "--url", cluster.url]
    assert json.loads(subprocess.check_output(command)) == {"model": model, "version": 4, "reverted_to": 1}
    assert set(store.get(model, "w")) == {1}


def test_a_worker_follows_a_pin_both_ways(store, model, writer, worker):
    reader, array = worker
    version = 0
    for pinned in (2, 3, 1):
        with pytest.raises(reshard.Timeout, match="prod"):
            reader.fetch("prod", changed_from=version, timeout=0.05)
        store.pin(model, pinned, "prod", move=True)
        version = reader.fetch("prod", changed_from=version)
        assert (version, set(array)) == (pinned, {pinned})
    with store.hold(model, "prod", changed_from=3) as held:
        assert held.version == 1


def test_mistakes_are_named(store, model, writer, worker):
    reader, _ = worker
    for version, options in [(None, {}), (2, {}), ("prod", {"after": 1})]:
        with pytest.raises(reshard.InvalidArgument, match="follows a pin"):
            reader.fetch(version, changed_from=1, **options)
    with pytest.raises(reshard.InvalidArgument, match="go back to"):
        store.revert(model, None)
    with pytest.raises(reshard.NotFound, match="no version 9"):
        store.revert(model, 9)


def test_a_teams_publish_goes_whole_once_its_base_is_forgotten(cluster, store, model):
    name, array = f"{model}/policy", np.arange(10_000)
    for step in range(2):
        array[step] += 1
        with store.writer(name, [reshard.Shard("w", array)]) as writer:
            writer.publish()
    # That is more groups than the catalog remembers.
    for _ in range(260):
        store.writer(model, [reshard.Shard("w", np.zeros(1))]).close()
    issue = [
        *COMMAND,
        "credential",
        "issue",
        "writer",
        "--models",
        f"{model}/*",
        "--json",
        "--url",
        cluster.url,
    ]
    with reshard.connect(json.loads(subprocess.check_output(issue))["url"], node=False) as team:
        writer = team.writer(name, [reshard.Shard("w", array)])
        store.revert(name, 1)
        store.remove(name, 2)
        array[2] += 1
        assert np.array_equal(store.get(name, "w", writer.publish().wait()), array)
