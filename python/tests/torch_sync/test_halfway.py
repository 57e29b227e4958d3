"""Failures that could leave a replica or an engine with parts of two versions."""

import contextlib
import os
import shutil
import socket
import time
from pathlib import Path
from unittest import mock

import pytest
import torch
import torch.distributed as dist
from known import known_bug

import reshard
from reshard.torch import Subscriber, _meeting, _referee, _spool, iter_weights

from .ranks import PATIENCE, same_bits
from .traits import publish


class GoneStore:
    def __getattr__(self, _name: str):
        raise dist.DistNetworkError("Connection reset by peer")


def lose_the_last_message_of_a_vote(store, model: str, first: str, call: str) -> tuple[int | None, float]:
    """Rank 0's collective fails after the others' have ended, as when its neighbour dies just then."""
    gather, decide, fails = dist.all_gather_object, _meeting.Meetings.decide, dist.get_rank() == 0

    def gather_and_fail(*arguments, **keywords) -> None:
        gather(*arguments, **keywords)
        raise RuntimeError("Connection closed by peer")

    def decide_in_order(meetings, *arguments, **keywords) -> str:
        if first == "the store's host":
            meetings._store = GoneStore()
        if is_second := fails != (first == "the failure"):
            dist.barrier()
        decision = decide(meetings, *arguments, **keywords)
        if not is_second:
            dist.barrier()
        return decision

    weights = torch.zeros(2)
    with Subscriber(store, model, {"w": weights}, group=dist.new_group()) as subscriber:
        subscriber.fetch(1)
        last = subscriber.stage(2).apply if call == "apply" else lambda: subscriber.fetch(2)
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(reshard.Unavailable):
            patch.setattr(_meeting.Meetings, "decide", decide_in_order)
            if fails:
                patch.setattr(dist, "all_gather_object", gather_and_fail)
            assert last() == 2
        if fails or subscriber.version == 1:
            with pytest.raises(reshard.Unavailable, match="stop serving"):
                subscriber.fetch(1)
        return subscriber.version, weights[0].item()


@pytest.fixture
def two_versions(store, model) -> None:
    for value in (1.0, 2.0):
        publish(store, model, {"w": torch.full((2,), value)})


@pytest.mark.parametrize("call", ["fetch", "apply"])
@pytest.mark.parametrize(("first", "version"), [("the failure", 1), ("the others", 2)])
def test_the_survivors_of_a_death_in_the_vote_hold_one_version(
    ranks, model, two_versions, first, version, call
):
    assert set(ranks.run(lose_the_last_message_of_a_vote, model, first, call)) == {(version, version)}


def test_they_do_so_even_if_the_groups_store_has_died_too(ranks, model, two_versions):
    assert len(set(ranks.run(lose_the_last_message_of_a_vote, model, "the store's host", "fetch"))) == 1


def lose_the_referee_too(store, model: str, first: str) -> tuple[int | None, float]:
    def refuse(*_arguments) -> None:
        raise ConnectionRefusedError

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(socket, "create_connection", refuse)
        return lose_the_last_message_of_a_vote(store, model, first, "fetch")


@pytest.mark.parametrize(
    "first",
    ["the failure", pytest.param("the store's host", marks=known_bug("rank-dies-in-the-vote", certain=True))],
)
def test_they_do_so_without_the_referee(ranks, model, two_versions, first):
    assert len(set(ranks.run(lose_the_referee_too, model, first))) == 1


def ask_the_referee_late(store, model: str) -> None:
    marks, others = dist.distributed_c10d._get_default_store(), dist.get_world_size() - 1
    connect = socket.create_connection

    def connect_late(*arguments) -> socket.socket:
        if dist.get_rank() < others:
            time.sleep(0.3)
            marks.add(f"{model}/asked", 1)
        return connect(*arguments)

    with (
        pytest.MonkeyPatch.context() as patch,
        Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.new_group()) as subscriber,
    ):
        for limit in ("LINGER_S", "ANSWER_S", "QUESTION_S"):
            patch.setattr(_referee, limit, PATIENCE.total_seconds())
        patch.setattr(socket, "create_connection", connect_late)
        for version in (1, 2):
            subscriber.fetch(version)
            asked = marks.add(f"{model}/asked", 0)
            dist.barrier()
            assert dist.get_rank() < others or asked == version * others


def test_no_rank_needs_the_last_once_that_has_left_the_call(ranks, model, two_versions):
    ranks.run(ask_the_referee_late, model)


def test_a_referee_that_has_missed_one_question_is_asked_the_next(monkeypatch):
    host, guest = _referee.Referee(), _referee.Referee()
    monkeypatch.setattr(_referee, "ANSWER_S", PATIENCE.total_seconds())
    monkeypatch.setattr(_referee, "QUESTION_S", PATIENCE.total_seconds())
    guest.use(host.host(dist.HashStore(), 2))
    assert guest.decide(1, "first") == "first"
    with mock.patch.object(socket, "create_connection", side_effect=TimeoutError):
        assert guest.decide(2, "own") == "own"
    assert [guest.decide(3, it) for it in ("first", "second")] == ["first", "first"]


def outlive_the_stores_host(rank: int, url: str, model: str, folder: Path) -> None:
    """Rank 0 hosts the store, and dies in a vote, which ends on rank 1 and fails on rank 2."""
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    marks, weights = dist.FileStore(str(folder / "marks"), -1), torch.zeros(2)
    marks.set_timeout(PATIENCE)
    port = int(marks.get("port")) if rank else 0
    shared = dist.TCPStore("127.0.0.1", port, 3, rank == 0, PATIENCE, wait_for_workers=False)
    marks.set("port", str(shared.port))
    dist.init_process_group("gloo", store=shared, timeout=PATIENCE, rank=rank, world_size=3)
    gather = dist.all_gather_object

    def gather_and_part(*arguments, **keywords) -> None:
        gather(*arguments, **keywords)
        marks.set(f"gathered {rank}", "yes")
        if rank == 0:
            marks.wait(["gathered 1", "gathered 2", "ended 1"])
            os._exit(0)
        if rank == 2:
            with contextlib.suppress(dist.DistError):
                shared.wait(["never"])
            raise RuntimeError("Connection closed by peer")

    with reshard.connect(url) as store:
        subscriber = Subscriber(store, model, {"w": weights}, group=dist.group.WORLD)
        subscriber.fetch(1)
        dist.all_gather_object = gather_and_part
        subscriber.fetch(2)
        marks.set(f"ended {rank}", "yes")
        assert weights.eq(2).all()


def test_a_survivor_follows_what_the_store_decided_before_it_died(cluster, model, two_versions, tmp_path):
    torch.multiprocessing.spawn(outlive_the_stores_host, (cluster.url, model, tmp_path), nprocs=3)


@pytest.fixture
def weights() -> dict[str, torch.Tensor]:
    return {"a": torch.rand(4), "empty": torch.rand(0), "b": torch.rand(2, 4).bfloat16(), "c": torch.rand(())}


def are_same(found: dict, expected: dict) -> bool:
    return found.keys() == expected.keys() and all(same_bits(found[name], expected[name]) for name in found)


def test_an_iteration_that_fails_has_yielded_nothing(cluster, store, model, weights, monkeypatch):
    publish(store, model, weights)
    read = reshard.Held.read
    with reshard.connect(cluster.url) as engines:

        def read_once(held, shards, **options) -> None:
            read(held, shards, **options)
            engines.close()

        monkeypatch.setattr(reshard.Held, "read", read_once)
        with pytest.raises(reshard.Error):
            next(iter_weights(engines, model, batch_bytes=16))


def test_an_iteration_that_has_yielded_needs_no_cluster(own_cluster, model, weights):
    with reshard.connect(own_cluster.url) as store:
        publish(store, model, weights)
        iteration = iter_weights(store, model, batch_bytes=16)
        found = dict([next(iteration)])
        for node in range(3):
            own_cluster.kill(node)
        found.update(iteration)
    assert are_same(found, weights)


@pytest.mark.parametrize("size", [0, 1 << 10])
def test_what_the_disk_loses_meanwhile_is_read_again(store, model, weights, tmp_path, size):
    weights["large"] = torch.rand(1 << 16)
    publish(store, model, weights)
    iteration = iter_weights(store, model, batch_bytes=16, spool=tmp_path)
    found = dict([next(iteration)])
    (file,) = (
        it for it in Path("/proc/self/fd").iterdir() if os.path.realpath(it).startswith(f"{tmp_path}/")
    )
    file.write_bytes(bytes(size << 10))
    found.update(iteration)
    assert are_same(found, weights) and not list(tmp_path.iterdir())


def test_without_room_for_the_weights_none_is_yielded(store, model, weights, tmp_path, monkeypatch):
    publish(store, model, weights)
    with pytest.raises(reshard.InvalidArgument, match="No such file"):
        next(iter_weights(store, model, batch_bytes=16, spool=tmp_path / "absent"))
    nearly_full = shutil.disk_usage(tmp_path)._replace(free=40)
    monkeypatch.setattr(_spool.shutil, "disk_usage", lambda _: nearly_full)
    for spool in (True, tmp_path):
        with pytest.raises(reshard.Full, match="spool=False"):
            next(iter_weights(store, model, batch_bytes=16, spool=spool))
    assert are_same(dict(iter_weights(store, model, batch_bytes=16, spool=False)), weights)
    assert are_same(dict(iter_weights(store, model)), weights)
