"""Each version's way from `publish` to its replicas, as `reshard trace` gives it."""

import contextlib
import json
import subprocess
import sys
import time

import numpy as np
import pytest
from conftest import COMMAND
from test_fleet import WORKER
from toy_engine import SIZE, ToyServer

import reshard
from reshard import Shard
from reshard._engines import first_tokens


def until(look, what):
    deadline = time.monotonic() + 90
    while not (found := look()):
        assert time.monotonic() < deadline, what
    return found


def command(*words):
    return json.loads(subprocess.run([*COMMAND, *words, "--json"], check=True, capture_output=True).stdout)


def replica_that(model, is_as_expected):
    def look():
        return next(filter(is_as_expected, command("show", model)["timeline"]["replicas"]), None)

    return until(look, "the replica's report")


@pytest.mark.parametrize("node", [True, False])
def test_a_reader_shows_where_it_is_stuck_and_its_last_update_outlives_it(store, model, node, tmp_path):
    with reshard.connect(node=node) as own, store.writer(model, [Shard("w", np.ones(8))]) as writer:
        reader = own.reader(model, [Shard("w", np.zeros(8))], name="a")
        until(lambda: store.readers(model), "the reader")
        writer.publish(step=60).wait()
        assert replica_that(model, bool)["cause"].startswith("it hasn't asked for the version in")
        with reader.stage(1) as staged:
            waiting = replica_that(model, lambda it: it["phase"] == "waiting")
            staged.apply()
        reader.close()
    done = replica_that(model, lambda it: it["serving_ms"] is not None)
    assert done["phases"]["waiting"] > 0 and waiting["serving_ms"] is None
    assert sum(done["phases"].values()) == done["serving_ms"] and done["update"]["received_bytes"] == 64
    assert command("show", model)["deaths"] == []

    with store.writer(model, [Shard("w", np.ones(8))]) as writer:
        writer.publish(step=70)
    subprocess.run([*COMMAND, "rm", model, "1"], check=True, capture_output=True)
    traced = command("trace", model, "step:60", "--out", str(tmp_path / "t.json"))
    assert (traced["version"], traced["serving"]["all_ms"]) == (1, traced["replicas"][0]["serving_ms"])
    events = json.loads((tmp_path / "t.json").read_text())["traceEvents"]
    slices = {it["name"]: it for it in events if it["ph"] == "X"}
    assert slices.keys() >= {"blocked", "unasked", "staging", "waiting", "paused", "until 95% serve"}
    assert slices["until all serve"]["ts"] + slices["until all serve"]["dur"] == slices["serving"]["ts"]


@pytest.mark.parametrize("node", [True, False])
def test_a_killed_reader_is_listed_as_dead(store, model, node):
    with store.writer(model, [Shard("w", np.ones(8))]) as writer:
        writer.publish()
    words = [sys.executable, "-c", WORKER, model, str(node)]
    with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        try:
            store.wait_applied(model, 1, count=1)
        finally:
            worker.kill()
    (death,) = until(lambda: command("show", model)["deaths"], "the death")
    assert (death["name"], death["version"], death["absence"]) == ("other", 1, "died")


FOLLOWED = """
import sys, reshard
store = reshard.connect()
ranks = store._listing(sys.argv[1], "engine", is_followed=True)
ranks.set(1)
follower = store.follow(sys.argv[1], sys.argv[2])
print(follower.wait(1), flush=True)
sys.stdin.read()
"""


def test_an_engine_that_dies_with_its_follower_is_one_death(store, model):
    with (
        contextlib.closing(ToyServer(store)) as server,
        store.writer(model, [Shard("w", server.weights + 1)]) as writer,
    ):
        writer.publish()
        words = [sys.executable, "-c", FOLLOWED, model, server.url]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as pod:
            try:
                assert pod.stdout.readline() == b"1\n"
                store.wait_applied(model, 1, names=["engine"])
                server.may_apply.clear()
                writer.publish().wait()
                replica_that(model, lambda it: it["phase"] == "paused")
            finally:
                pod.kill()
        replica_that(model, lambda it: it["absence"] == "died")
        until(lambda: "engine" not in [it.name for it in store.readers(model)], "the end of the engine")
        assert len(command("show", model)["deaths"]) == 1


def test_an_engine_with_two_followers_is_one_replica(store, model):
    def counted() -> list[str]:
        """Those of a new version, once the leader has heard of the second follower."""
        second.wait(writer.publish().wait())
        replicas = command("show", model)["timeline"]["replicas"]
        names = [it["name"] for it in replicas if it["is_counted"] and it["is_followed"]]
        return names if "second" in names else []

    with (
        contextlib.closing(ToyServer(store)) as server,
        store.writer(model, [Shard("w", server.weights + 1)]) as writer,
        store.follow(model, server.url, name="first") as first,
    ):
        first.wait(writer.publish().wait())
        with store.follow(model, server.url, name="second") as second:
            until(lambda: "taken the engine over" in (first.status().error or ""), "the first's refusal")
            until(lambda: counted() == ["second"], "one replica")
        last = first.wait(writer.publish().wait())
        assert server.applied == list(range(1, last + 1))


def test_a_follower_tells_of_its_pause_its_first_token_and_its_engine(store, model, monkeypatch):
    monkeypatch.setattr(first_tokens, "_seen", {})
    server = ToyServer(store)
    try:
        with (
            store.follow(model, engine=server.url) as follower,
            store.writer(model, [Shard("w", np.ones(SIZE, np.int32))]) as writer,
        ):
            writer.publish()
            follower.wait(1)
            server.may_apply.clear()
            writer.publish().wait()
            paused = replica_that(model, lambda it: it["name"] == server.url and it["phase"] == "paused")
            assert paused["is_followed"] and paused["cause"].startswith("it has been paused for")
            server.may_answer.clear()
            replica_that(model, lambda it: "the engine's ranks didn't answer for" in it["cause"])
            server.may_answer.set()
            server.may_apply.set()
            follower.wait(2)
            first_tokens.note("2")
            done = replica_that(model, lambda it: "idle" in it["phases"])
            assert done["serving_ms"] == done["update"]["marks"]["loaded_ms"]
            assert server.url not in [it.name for it in store.readers(model)]

            server.die()
            writer.publish().wait()
            replica_that(model, lambda it: it["name"] == server.url and server.url in (it["trouble"] or ""))
    finally:
        server.close()


def test_an_engine_that_tells_of_no_tokens_serves_after_its_pause(store, model, monkeypatch):
    class Recomputing(ToyServer):
        async def apply(self, update):
            await super().apply(update)
            return 7

    monkeypatch.setattr(first_tokens, "_seen", {})
    server = Recomputing(store)
    try:
        with (
            store.follow(model, engine=server.url),
            store.writer(model, [Shard("w", np.ones(SIZE, np.int32))]) as writer,
        ):
            writer.publish().wait()
            done = replica_that(model, lambda it: it["is_followed"] and it["serving_ms"] is not None)
            assert done["update"]["recomputed_tokens"] == 7
    finally:
        server.close()
