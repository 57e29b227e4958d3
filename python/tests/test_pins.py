"""Pins that move."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard


def pins(store, model) -> dict[int, tuple[str, ...]]:
    return {version: store.info(model, version).pins for version in store.versions(model)}


def test_a_publish_moves_a_pin_only_when_asked(store, model):
    shards = [Shard("w", np.zeros(4))]
    store.configure(model, retain=1)
    store.writer(model, shards).publish(pin="best", move_pin=True).wait()
    with pytest.raises(reshard.Conflict, match="move it"):
        store.writer(model, shards).publish(pin="best").wait()
    with pytest.raises(reshard.Conflict, match="taken"):
        store.writer(model, shards).publish(version=1, pin="best", move_pin=True).wait()
    assert pins(store, model) == {1: ("best",)}
    store.writer(model, shards).publish(pin="best", move_pin=True).wait()
    assert pins(store, model) == {2: ("best",)}


def test_a_pin_moves_both_ways_and_stays_if_it_cannot(store, model):
    with store.writer(model, [Shard("w", np.zeros(4))]) as writer:
        writer.publish()
        writer.publish(pin="prod")
    store.pin(model, 1, "prod", move=True)
    with pytest.raises(reshard.NotFound):
        store.pin(model, 3, "prod", move=True)
    store.configure(model, retain=1)
    assert pins(store, model) == {1: ("prod",), 2: ()}
    command = [sys.executable, "-m", "reshard", "pin", model, "2", "prod"]
    assert subprocess.run(command, capture_output=True).returncode == 4
    subprocess.run([*command, "--move"], check=True)
    assert pins(store, model) == {2: ("prod",)}


def test_a_moving_pin_is_never_missing(store, model):
    array = np.ones(4)
    store.configure(model, retain=1)
    with store.writer(model, [Shard("w", array)]) as writer, ThreadPoolExecutor() as pool:
        writer.publish(pin="last").wait()

        def move() -> None:
            for array[:] in range(2, 41):
                writer.publish(pin="last", move_pin=True).wait()

        moving, seen = pool.submit(move), []
        while not moving.done():
            with store.hold(model, "last") as held:
                assert held.get("w").tolist() == [held.version] * 4
                seen.append(held.version)
        moving.result()
    # The last hold may be on version 39, and the catalog hears of its end in the background.
    # The wait must be shorter than the lease of 30 s, after which a hold that nobody released ends too.
    deadline = time.monotonic() + 20
    while (versions := list(store.versions(model))) != [40]:
        assert time.monotonic() < deadline, versions
        time.sleep(0.01)
    assert seen == sorted(seen) and pins(store, model) == {40: ("last",)}


def test_a_pin_is_there_once_its_version_is_saved(store, model):
    array = np.arange(1 << 16, dtype=np.float32)
    with store.writer(model, [Shard("w", array)]) as writer:
        for version in (1, 2, 3):
            array[version] += 1
            assert writer.publish(pin=f"step-{version}").wait(saved=False) == version == store.latest(model)
        store.wait_saved(model, 2)
        assert store.info(model, "step-2").saved
    assert store.info(model, "step-3").saved
    with pytest.raises(reshard.NotFound, match="no version 4 yet"):
        store.wait_saved(model, 4)
