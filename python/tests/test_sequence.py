"""The sequence of a load, and the thread that stages for it, with stand-ins for an engine's ranks."""

import asyncio
import contextlib
import logging
import threading
from unittest import mock

import numpy as np
import pytest
from test_following import publish, until
from toy_engine import SIZE

import reshard
from reshard._arguments import Deadline
from reshard._engines import sequence
from reshard._engines.follower import Follower
from reshard._engines.live import LiveFollower


def steps_of(obstacles, outcome=None, timeout=600, **failures) -> list[str]:
    load = mock.AsyncMock(**{f"{name}.side_effect": it for name, it in failures.items()})
    load.hold.side_effect = obstacles
    with outcome or contextlib.nullcontext():
        asyncio.run(sequence.run(load, timeout))
    return [name for name, *_ in load.method_calls]


def test_the_catalog_is_asked_after_the_last_wait_and_only_then(monkeypatch):
    monkeypatch.setattr(sequence, "FRESH_S", 1e9)
    assert steps_of([None]) == ["hold", "write"]
    assert steps_of(["busy", "busy", None]) == ["hold", "hold", "hold", "confirm", "write"]
    late = pytest.raises(reshard.Timeout, match="busy")
    assert steps_of(["busy"], late, timeout=0) == ["hold", "release"]


def test_a_long_wait_ends_once_its_version_is_not_wanted(monkeypatch):
    monkeypatch.setattr(sequence, "FRESH_S", -1)
    steps = steps_of(["busy"] * 9, pytest.raises(reshard.NotFound), confirm=[None, reshard.NotFound("gone")])
    assert steps == ["hold", "confirm", "hold", "confirm", "release"]


def test_ranks_ask_the_catalog_by_the_followers_rule(store, model):
    for value in (1, 2):
        publish(store, model, value, pin="live", move_pin=True)
    sequence.ask_catalog(store, model, "live", 2)
    store.pin(model, 1, "live", move=True)
    publish(store, model, 3, pin="live", move_pin=True)
    with pytest.raises(reshard.NotFound, match="the pin has moved back"):
        sequence.ask_catalog(store, model, "live", 2)
    sequence.ask_catalog(store, model, None, 2)
    store.remove(model, 2)
    with pytest.raises(reshard.NotFound, match="removed"):
        sequence.ask_catalog(store, model, None, 2)


def test_the_staging_thread_outlives_any_error(store, model):
    def look(info) -> None:
        if info.version == 1:
            raise TypeError("an odd config")

    reader = store.reader(model, [reshard.Shard("w", buffer := np.zeros(SIZE, np.int32))])
    with contextlib.closing(Follower(reader, 0, "fill", logging.getLogger(), look)) as follower:
        follower.thaw()
        publish(store, model, 1)
        until(lambda: not follower.is_pulling(1))
        publish(store, model, 2)
        until(lambda: follower.has(2))
    assert (buffer == 2).all()


def test_a_fetch_keeps_its_timeout_while_the_thread_mends_from_a_cluster_that_is_away(own_cluster, model):
    weights, is_pulled = np.ones(SIZE, np.int32), threading.Event()
    with reshard.connect(own_cluster.url, node=False) as store:
        with store.writer(model, [reshard.Shard("w", source := weights.copy())]) as writer:
            first = store.info(model, writer.publish().wait())
            follower = LiveFollower(
                lambda: store.reader(model, [reshard.Shard("w", weights)]),
                first,
                "pull",
                logging.getLogger(),
                lambda _: is_pulled.set(),
            )
            follower.thaw()
            source[0] = 2
            second = store.info(model, writer.publish().wait())
        with contextlib.closing(follower):
            is_pulled.wait()
            weights[:] = 0
            # The cluster stays away until the call has ended.
            with own_cluster.paused(), pytest.raises((reshard.Timeout, reshard.Unavailable)):
                follower.fetch(second, Deadline(1, 0))
            follower.fetch(second, Deadline(600, 0))
            follower.write()
    assert (weights == source).all()
