"""`Store.follow` and `reshard follow`, on a real cluster. `stacks/test_fleet*.py` have the real engines."""

import asyncio
import contextlib
import gc
import itertools
import json
import os
import subprocess
import tempfile
import time

import numpy as np
import pytest
from conftest import COMMAND, running
from toy_engine import SIZE, ToyServer

import reshard
from reshard._engines import progress, readiness
from reshard._engines.sequence import Superseded


def until(condition):
    deadline = time.monotonic() + 120
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return found


@pytest.fixture
def replica(store):
    with contextlib.ExitStack() as servers:
        yield lambda on=store, **options: servers.enter_context(contextlib.closing(ToyServer(on, **options)))
        # Its followers stop before the ports are freed.
        store.close()


@pytest.fixture
def command(replica):
    processes = []

    def start(*words):
        processes.append(subprocess.Popen([*COMMAND, "follow", *words], stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def publish(store, model, value, size=SIZE, **options):
    with store.writer(model, [reshard.Shard("w", np.full(size, value, np.int32))]) as writer:
        return writer.publish(**options).wait()


def test_a_replica_is_unready_until_it_has_a_version_and_then_takes_each(store, model, replica):
    server = replica()
    assert "no follower" in server.unready()
    follower = store.follow(model, server.url)
    until(lambda: "no version" in server.unready())
    for value in (7, 8):
        version = publish(store, model, value)
        assert follower.wait(version) == version and server.unready() is None
        assert (server.weights == value).all()
    status = follower.status()
    assert status[:5] == (2, 2, 0, True, None) and status.last_update.version == 2
    assert 0 < status.last_update.received_bytes <= 4 * SIZE
    assert server.applied == [1, 2]


def test_a_version_has_its_figures_though_a_poll_overtakes_the_answer_to_its_load(store, model, replica):
    follower = store.follow(model, (server := replica()).url)
    answer, errors, since_load = server._answer, [], []

    def answer_the_load_late(request):
        if request.path == "/reshard/status":
            errors.append(follower.status().error)
            if server.version:
                since_load.append(follower.status())
        reply = answer(request)
        if request.path == "/reshard/apply":
            # The second poll shows that the follower has taken in the answer to the first.
            until(lambda: since_load[1:])
        return reply

    server._answer = answer_the_load_late
    assert follower.wait(publish(store, model, 7)) == 1
    for status in [*until(lambda: since_load[1:]), follower.status()]:
        # A follower gives up the load of an engine that has stalled for 10 s, and so gets no figures.
        assert status.version is None or status.last_update or any(errors)


def test_silent_ranks_have_failed_only_once_they_show_no_progress(store, model, replica, monkeypatch):
    monkeypatch.setattr(readiness, "ENGINE_SILENT_S", 3)
    monkeypatch.setattr(progress, "_path", None)
    server, shown = replica(), []
    server.may_apply.clear()
    publish(store, model, 7)
    follower = store.follow(model, server.url)
    until(lambda: server.is_paused)
    server.may_answer.clear()

    def work() -> bool:
        progress.note()
        shown.append(time.monotonic())
        has_starved = any(b - a > 2 for a, b in itertools.pairwise(shown))
        assert follower.status().error is None or has_starved
        return server._readiness.silent_s() > 7

    progress.show_at(path := server._staged.progress)
    until(work)
    assert "haven't answered" in server.unready()
    assert "haven't answered" in until(lambda: follower.status().error)
    server.may_apply.set()
    server.may_answer.set()
    assert follower.wait() == 1
    until(lambda: not os.path.exists(path))


def test_an_engine_that_restarts_gets_its_version_again(store, model, replica):
    publish(store, model, 7)
    store.follow(model, (server := replica()).url).wait()
    gc.collect()
    server.restart()
    until(lambda: server.applied == [1, 1] and server.unready() is None)


def test_an_engine_that_restarts_between_staging_and_loading_stages_again(store, model, replica):
    publish(store, model, 7)
    old, new = replica(), replica()
    answer = old._answer
    old._answer = lambda request: new._answer(request) if old.staged else answer(request)
    assert store.follow(model, old.url).wait() == 1
    assert (new.weights == 7).all()


def test_no_process_of_a_server_begins_an_update_while_another_has_one_open(store, model, replica):
    first, second = replica(), replica()
    second.id = first.id
    first.may_apply.clear()
    publish(store, model, 7)
    with store.follow(model, first.url):
        until(lambda: first.is_paused)
    follower = store.follow(model, second.url)
    until(lambda: second.asked or "busy with an earlier update" in (follower.status().error or ""))
    assert second.asked == []
    first.may_apply.set()
    assert follower.wait() == 1 and first.applied == second.applied == [1]


def test_a_pin_is_followed_in_both_directions(store, model, replica):
    follower = store.follow(model, (server := replica()).url, pin="live")
    for value in (1, 2, 3):
        publish(store, model, value)
    for version in (2, 1):
        store.pin(model, version, "live", move=True)
        assert follower.wait(version) == version and (server.weights == version).all()
    assert server.applied == [2, 1]


def test_a_replica_that_refuses_versions_is_ready_until_it_has_missed_too_many(store, model, replica):
    publish(store, model, 7)
    follower = store.follow(model, (server := replica()).url, max_behind=1)
    follower.wait()
    # Numbers that leap count as one version each.
    publish(store, model, 8, size=5, version=100)
    assert "version 100" in until(lambda: follower.status().error)
    with pytest.raises(reshard.Timeout, match=r"ready, with version 1; version 100 .* shape"):
        follower.wait(100, timeout=0)
    assert server.unready() is None
    publish(store, model, 9, size=5, version=200)
    assert "too far behind" in until(server.unready)
    assert follower.status()[:4] == (1, 200, 2, False) and (server.weights == 7).all()
    assert follower.wait(publish(store, model, 10)) == 201 and server.unready() is None
    assert follower.status().error is None


def test_a_follower_goes_back_to_the_newest_that_exists_if_its_version_is_gone(store, model, replica):
    publish(store, model, 7)
    publish(store, model, 8, size=5)
    follower = store.follow(model, replica().url)
    until(lambda: follower.status().error)
    store.remove(model, 2)
    assert follower.wait() == 1 and follower.status().behind == 0


@pytest.mark.parametrize("pin", [None, "live"])
def test_a_new_replica_gets_past_a_version_whose_stores_are_gone(model, replica, pin):
    with running(5) as cluster, reshard.connect(node=False) as store:
        # The first version goes to the two stores that don't vote.
        drains = [[*COMMAND, "drain", it["address"]] for it in cluster.nodes[:3]]
        for drain in drains:
            subprocess.run(drain, check=True)
        publish(store, model, 7, pin="live")
        cluster.kill(3)
        cluster.kill(4)
        for drain in drains:
            subprocess.run([*drain, "--undo"], check=True)
        follower = store.follow(model, (server := replica(store)).url, pin=pin)
        until(lambda: server.asked)
        assert follower.wait(publish(store, model, 8, pin="live", move_pin=True), timeout=120) == 2
        assert server.asked[0] == 1 and server.applied == [2] and (server.weights == 8).all()


def test_a_version_that_was_pulled_ahead_is_let_go_if_nobody_asks_for_it(store, model, replica, monkeypatch):
    monkeypatch.setattr("reshard._engines.follower.UNASKED_S", 0)
    store.configure(model, retain=1)
    publish(store, model, 1)
    with store.follow(model, (server := replica()).url) as follower:
        follower.wait()
    publish(store, model, 2)
    until(lambda: not server.buffers.is_pulling(2))
    publish(store, model, 3)
    until(lambda: store.versions(model) == [3])
    assert store.follow(model, server.url).wait(3) == 3 and (server.weights == 3).all()


def test_a_replica_stays_ready_while_the_cluster_is_away(own_cluster, model, replica):
    with reshard.connect(own_cluster.url) as store:
        publish(store, model, 7)
        follower = store.follow(model, (server := replica(store)).url)
        follower.wait()
        with own_cluster.paused():
            until(lambda: follower.status().error)
            assert follower.status().ready and server.unready() is None
        assert follower.wait(publish(store, model, 8)) == 2


def test_a_rolling_update_takes_turns_and_keeps_its_version(store, model, replica):
    store.configure(model, retain=1)
    publish(store, model, 1)
    servers = [replica() for _ in range(4)]
    followers = [store.follow(model, it.url, max_paused=2) for it in servers]
    for follower, server in zip(followers, servers, strict=True):
        follower.wait()
        server.may_apply.clear()
    publish(store, model, 2)
    until(lambda: sum(it.is_paused for it in servers) >= 2 and all(2 in it.staged for it in servers))
    for value in (3, 4):
        publish(store, model, value)
    # A new replica needs no turn, and gets what the others are getting.
    assert store.follow(model, replica().url, max_paused=2).wait() == 2
    assert sum(it.is_paused for it in servers) == 2 and store.versions(model)[0] == 2
    for server in servers:
        server.may_apply.set()
    assert [it.wait(4) for it in followers] == [4] * 4
    assert [it.applied for it in servers] == [[1, 2, 4]] * 4
    until(lambda: store.versions(model) == [4])


@pytest.mark.parametrize("victim", ["engine", "follower"])
def test_a_dead_replica_frees_its_turn(store, model, replica, command, victim):
    publish(store, model, 1)
    servers = [replica(), replica()]
    processes = [command(model, "--engine", it.url, "--max-paused", "1") for it in servers]
    for server in servers:
        until(lambda it=server: it.unready() is None)
        server.may_apply.clear()
    publish(store, model, 2)
    (first,) = until(lambda: [index for index, it in enumerate(servers) if it.is_paused])
    (other := servers[1 - first]).may_apply.set()
    servers[first].die() if victim == "engine" else processes[first].kill()
    until(lambda: (other.weights == 2).all())


@pytest.mark.parametrize("successor", ["before", "after", None])
def test_a_version_that_is_removed_during_a_rollout_goes_no_further(store, model, replica, successor):
    publish(store, model, 1)
    servers = [replica(), replica()]
    for server in servers:
        store.follow(model, server.url, max_paused=1).wait()
        server.may_apply.clear()
    publish(store, model, 2)
    until(lambda: any(it.is_paused for it in servers) and all(2 in it.staged for it in servers))
    if successor == "before":
        publish(store, model, 3)
    store.remove(model, 2)
    if successor == "after":
        publish(store, model, 3)
    last = 3 if successor else 1
    for server in servers:
        server.may_apply.set()
    until(lambda: all(it.applied[-1] == last and (it.weights == last).all() for it in servers))
    assert sorted(it.applied for it in servers) == ([[1, 2, 3], [1, 3]] if successor else [[1], [1, 2, 1]])


def test_a_replica_is_unready_after_its_follower_has_died_but_not_after_it_was_stopped(
    store, model, replica, command, monkeypatch
):
    publish(store, model, 1)
    stopped, orphan = replica(), replica()
    processes = [command(model, "--engine", it.url, "--json") for it in (stopped, orphan)]
    until(lambda: "ready, with version 1" in json.loads(processes[0].stderr.readline())["fields"]["message"])
    until(lambda: orphan.unready() is None)
    processes[0].terminate()
    assert processes[0].wait() == 0
    processes[1].kill()
    monkeypatch.setattr(readiness, "FOLLOWER_SILENT_S", 0)
    assert "silent" in until(orphan.unready) and stopped.unready() is None


def test_a_second_follower_with_another_aim_waits_for_the_first(store, model, replica):
    publish(store, model, 1, pin="old")
    publish(store, model, 2)
    server = replica(optional=True)
    assert server.unready() is None
    with store.follow(model, server.url) as first:
        first.wait()
        second = store.follow(model, server.url, pin="old")
        assert "another follower" in until(lambda: second.status().error) and server.applied == [2]
    assert second.wait(1) == 1


def test_a_follower_takes_the_version_that_its_engines_partners_wait_with(store, model, replica):
    server, apply = replica(), ToyServer.apply

    async def unless_partners_wait(update):
        if update.version == 1:
            for value in (2, 3):
                await asyncio.to_thread(publish, store, model, value)
            raise Superseded(2)
        await apply(server, update)

    server.apply = unless_partners_wait
    publish(store, model, 1)
    assert store.follow(model, server.url).wait(3) == 3 and server.applied == [2, 3]


def test_a_follower_that_has_found_reshard_up_finds_its_successor(
    model, replica, command, monkeypatch, request
):
    # pytest's own folders have names too long for a Unix socket.
    request.addfinalizer((folder := tempfile.TemporaryDirectory(prefix="reshard-")).cleanup)
    monkeypatch.delenv("RESHARD_URL", raising=False)
    monkeypatch.setenv("RESHARD_RUNTIME_DIR", f"{folder.name}/run")

    @contextlib.contextmanager
    def up(name):
        words = [*COMMAND, "up", "--json", "--dir", f"{folder.name}/{name}"]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
            try:
                with reshard.connect(json.loads(process.stdout.readline())["url"]) as store:
                    yield store
            finally:
                process.terminate()

    with up("first") as store:
        publish(store, model, 7)
        command(model, "--engine", (server := replica(store)).url)
        until(lambda: (server.weights == 7).all())
    with up("second") as store:
        server.move_to(store)
        publish(store, model, 8)
        until(lambda: (server.weights == 8).all())


def test_mistakes_are_named(store, model, replica, command):
    url = replica().url
    for options, words in [
        ({"engine": url.removeprefix("http://")}, "plain HTTP address"),
        ({"engine": url, "max_paused": 0}, "at least 1"),
        ({"engine": url, "max_behind": 5000}, "below 4096"),
        ({"engine": url, "running": "abort"}, '"recompute", "keep" or "finish"'),
        ({"engine": url, "pin": "7"}, "pin"),
    ]:
        with pytest.raises(reshard.InvalidArgument, match=words):
            store.follow(model, **options)
    process = command(model, "--engine", f"{url}/v1")
    assert "lacks reshard's routes" in process.stderr.read() and process.wait() == 2


def test_an_export_without_weights_waits_for_the_small_files(store, model, tmp_path):
    export = [*COMMAND, "export", model, tmp_path, "--no-weights"]
    with subprocess.Popen([*export, "--version", "live"]) as waiting:
        publish(store, model, 1)
        refusal = subprocess.run(export, capture_output=True, text=True).stderr
        config = reshard.Shard(".files/config.json", np.frombuffer(b"{}", np.uint8))
        with store.writer(model, [config, reshard.Shard("w", np.zeros(SIZE))]) as writer:
            writer.publish(pin="live").wait()
    assert "has no small files" in refusal and waiting.returncode == 0
    assert {it.name for it in tmp_path.iterdir()} == {
        "config.json",
        ".exported-checksums.json",
        ".exported-files.json",
    }
    assert (tmp_path / "config.json").read_text() == "{}"
    (tmp_path / "model.safetensors").touch()
    assert "a folder without weights" in subprocess.run(export, capture_output=True, text=True).stderr


def test_a_limit_holds_and_versions_flow_while_each_node_is_killed_in_turn(own_cluster, model, replica):
    paused = []

    def slowly(apply):
        async def slow(update):
            paused.append(1)
            await asyncio.sleep(0.05)
            await apply(update)
            paused.append(-1)

        return slow

    with reshard.connect(node=False) as store:
        servers = [replica(store) for _ in range(8)]
        followers = [store.follow(model, it.url, max_paused=2) for it in servers]
        publish(store, model, 1)
        for follower, server in zip(followers, servers, strict=True):
            follower.wait()
            server.apply = slowly(server.apply)
        for node in range(3):
            begun, version = len(paused), publish(store, model, 2 + node)
            until(lambda begun=begun: len(paused) > begun)
            own_cluster.kill(node)
            assert [it.wait(version) for it in followers] == [version] * 8
            assert all((it.weights == 2 + node).all() for it in servers)
            own_cluster.restart(node)
            own_cluster.wait_until_healthy()
    assert len(paused) == 2 * 3 * 8 and max(itertools.accumulate(paused)) <= 2
