"""A replica is ready only on evidence: of its ranks, of its follower, and of the catalog."""

import asyncio
import contextlib
import http.client
import threading
import time

import pytest
from conftest import running
from test_following import publish, replica, until  # noqa: F401

import reshard
from reshard import serving
from reshard._engines import readiness

# ruff: noqa: F811


def after_two_more_notes(server) -> None:
    """The second was made once the follower had the engine's answer to the first."""
    for _ in range(2):
        last = server.note
        until(lambda last=last: server.note != last)


@pytest.mark.parametrize("numbers", [[1], [1, 2]], ids=["lower", "equal"])
def test_a_replica_with_another_clusters_version_takes_this_ones(store, model, replica, numbers):
    with running(3) as cluster, reshard.connect(cluster.url, node=False) as first:
        server = replica(first)
        publish(first, model, 7, version=2)
        with first.follow(model, server.url) as follower:
            follower.wait(2)
        server.move_to(store)
    for _ in numbers:
        publish(store, model, 8)
    assert store.follow(model, server.url).wait() == numbers[-1] and (server.weights == 8).all()


@pytest.mark.parametrize("max_paused", [None, 1])
def test_a_replica_whose_version_is_removed_goes_back(store, model, replica, max_paused):
    follower = store.follow(model, (server := replica()).url, max_paused=max_paused)
    for value in (7, 8):
        follower.wait(publish(store, model, value))
    store.remove(model, 2)
    until(lambda: follower.status().version == 1)
    assert server.applied == [1, 2, 1] and (server.weights == 7).all() and server.unready() is None
    assert follower.wait(publish(store, model, 9)) == 3 and (server.weights == 9).all()


def test_a_reader_of_a_removed_version_is_not_current(store, model, replica):
    publish(store, model, 7)
    publish(store, model, 8, pin="live")
    with store.follow(model, replica().url, pin="live") as follower:
        follower.wait(2)
    store.unpin(model, "live")
    store.remove(model, 2)
    assert until(lambda: {it.state for it in store.readers(model)} - {"silent"}) == {"behind"}


@pytest.mark.parametrize("pin", [None, "live"])
def test_a_version_that_is_taken_back_while_it_is_staged_is_not_loaded(store, model, replica, pin):
    publish(store, model, 7, pin=pin)
    follower = store.follow(model, (server := replica()).url, pin=pin)
    follower.wait()
    stage = server.stage

    async def stage_and_take_back(update):
        received_bytes = await stage(update)
        if update.version == 2:
            store.pin(model, 1, pin, move=True) if pin else store.remove(model, 2)
            await asyncio.to_thread(publish, store, model, 9, pin=pin, move_pin=bool(pin))
        return received_bytes

    server.stage = stage_and_take_back
    with store.writer(model, [reshard.Shard("w", server.weights + 1)]) as writer:
        try:
            writer.publish(pin=pin, move_pin=bool(pin)).wait()
        except reshard.Lost:
            assert pin is None, "only a removal can come before the version is saved"
    assert follower.wait(3) == 3 and server.applied == [1, 3] and 2 in server.staged


@pytest.mark.parametrize("pin", [None, "live"])
def test_versions_that_no_follower_saw_count_as_missed(store, model, replica, pin):
    store.configure(model, retain=1)
    publish(store, model, 7, pin=pin)
    with store.follow(model, (server := replica()).url, pin=pin) as follower:
        follower.wait()
    for number in range(10, 60, 10):
        publish(store, model, 8, size=5, version=number, pin=pin, move_pin=bool(pin))
    follower = store.follow(model, server.url, pin=pin)
    assert until(lambda: follower.status().behind) == 5 and "too far behind" in until(server.unready)


def test_a_new_follower_without_a_cluster_leaves_a_stale_replica_unready(own_cluster, model, replica):
    with reshard.connect(own_cluster.url) as store:
        publish(store, model, 7)
        with store.follow(model, (server := replica(store)).url, max_behind=0) as follower:
            follower.wait()
            publish(store, model, 8, size=5)
            until(server.unready)
        with own_cluster.paused():
            follower = store.follow(model, server.url, max_behind=0)
            after_two_more_notes(server)
            assert server.unready() and not follower.status().ready
        assert follower.wait(publish(store, model, 9)) == 3 and server.unready() is None


def test_probes_of_silent_ranks_share_a_question_and_a_note_counts_at_once(
    store, model, replica, monkeypatch
):
    monkeypatch.setattr(readiness, "ENGINE_SILENT_S", 1e9)
    monkeypatch.setattr(serving, "HEALTH_WAITS_S", 0.01)
    publish(store, model, 7)
    follower = store.follow(model, (server := replica()).url, max_behind=0)
    follower.wait()
    server.may_answer.clear()
    until(lambda: server.unanswered)
    assert [server.unready() for _ in range(5)] == [None] * 5 and server.unanswered == 1
    publish(store, model, 8, size=5)
    assert "too far behind" in until(server.unready)


def test_a_replica_is_unready_while_its_ranks_hang(store, model, replica, monkeypatch):
    publish(store, model, 7)
    follower = store.follow(model, (server := replica()).url)
    follower.wait()
    with monkeypatch.context() as patch:
        patch.setattr(readiness, "ENGINE_SILENT_S", 1)
        server.may_answer.clear()
        assert "ranks haven't answered" in until(server.unready)
        until(lambda: "ranks haven't answered" in (follower.status().error or ""))
        assert not follower.status().ready
    server.may_answer.set()
    assert follower.wait() == 1 and server.applied == [1]
    until(lambda: server.unready() is None)


def test_a_replica_whose_ranks_hang_in_its_turn_frees_it(store, model, replica, monkeypatch):
    monkeypatch.setattr(readiness, "ENGINE_SILENT_S", 1e9)
    publish(store, model, 1)
    servers = [replica(), replica()]
    for server in servers:
        store.follow(model, server.url, max_paused=1).wait()
        server.may_apply.clear()
    publish(store, model, 2)
    until(lambda: any(it.is_paused for it in servers))
    other, hung = sorted(servers, key=lambda it: it.is_paused)
    hung.may_answer.clear()
    other.may_apply.set()
    until(lambda: (other.weights == 2).all())


def test_an_engine_refuses_a_load_that_reaches_it_after_its_turn(store, model, replica, monkeypatch):
    publish(store, model, 1)
    follower = store.follow(model, (server := replica()).url, max_paused=1)
    follower.wait()
    answer, was_delayed, replies = server._answer, threading.Event(), []

    class Clock:
        def monotonic():
            return time.monotonic() + 11 * was_delayed.is_set()

    def delay(request):
        if request.path != "/reshard/apply":
            return answer(request)
        was_delayed.set()
        replies.append(answer(request))
        return replies[-1]

    monkeypatch.setattr(serving, "time", Clock)
    server._answer = delay
    assert follower.wait(publish(store, model, 2)) == 2
    assert b"after the replica's turn" in replies[0][1] and server.applied == [1, 2]


@pytest.mark.parametrize("root_path", ["/", "/he"])
def test_a_root_path_hides_no_route(store, model, replica, root_path):
    (server := replica()).root_path = root_path
    assert "no follower" in server.unready()
    assert store.follow(model, server.url).wait(publish(store, model, 7)) == 1


def test_a_follower_that_was_second_leaves_a_restarted_engine_to_the_first(
    store, model, replica, monkeypatch
):
    monkeypatch.setattr(readiness, "FOLLOWER_SILENT_S", 1e9)
    publish(store, model, 7, pin="live")
    publish(store, model, 8)
    old, new = replica(), replica()
    store.follow(model, old.url, pin="live").wait()
    # Only the second follower finds the engine after its restart.
    restarted, new._answer = new._answer, old._answer
    second = store.follow(model, new.url)
    until(lambda: "another follower keeps" in (second.status().error or ""))
    new._answer = restarted
    until(lambda: "before it restarted" in (second.status().error or "") or new.applied)
    assert new.applied == []
    monkeypatch.setattr(readiness, "FOLLOWER_SILENT_S", 0)
    assert second.wait() == 2


def test_a_request_that_needs_a_version_is_refused_until_there_is_one(store, model, replica):
    def status(headers) -> int:
        with contextlib.closing(http.client.HTTPConnection(server.url.removeprefix("http://"))) as connection:
            connection.request("POST", "/generate", headers=headers)
            return connection.getresponse().status

    server, needs = replica(optional=True), {serving.NEEDS_VERSION: "1"}
    # The engine within has no such route.
    assert (status({}), status(needs)) == (404, 503)
    store.follow(model, server.url).wait(publish(store, model, 7))
    assert status(needs) == 404
