"""Failures that could leave a replica or an engine with parts of two versions."""

import contextlib
import itertools
import os
import shutil
import signal
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from conftest import listed

import reshard
from reshard._torch.ranks import gloo as _gloo
from reshard._torch.streams import spool as _spool
from reshard.torch import Subscriber, iter_weights

from .ranks import same_bits
from .test_calls import ODD_ONE, PATIENT_S, Replica, around_ballots, is_odd_one
from .traits import publish


@pytest.fixture
def two_versions(store, model) -> None:
    for value in (1.0, 2.0):
        publish(store, model, {"w": torch.full((2,), value)})


def lose_the_last_message_of_a_vote(store, model: str, call: str) -> tuple[int | None, float]:
    """Rank 0's collective fails after the others' have ended, as when its neighbour dies just then."""
    weights, all_ended = torch.zeros(2), dist.new_group()

    def fail_afterwards(exchange):
        ballots = exchange()
        dist.barrier(all_ended)
        if dist.get_rank() == 0:
            raise RuntimeError("Connection closed by peer")
        return ballots

    with Subscriber(store, model, {"w": weights}, name="replica", group=dist.new_group()) as subscriber:
        subscriber.fetch(1)
        last = subscriber.stage(2).apply if call == "apply" else lambda: subscriber.fetch(2)
        with around_ballots(fail_afterwards), contextlib.suppress(reshard.Unavailable):
            assert last() == 2
        listed(store, model, {"replica": None})
        with pytest.raises(reshard.Unavailable, match="stop serving"):
            subscriber.fetch(1)
        dist.barrier()
        return subscriber.version, weights[0].item()


@pytest.mark.parametrize("call", ["fetch", "apply"])
def test_a_rank_that_cannot_learn_a_votes_outcome_raises_and_has_no_version(ranks, model, two_versions, call):
    assert ranks.run(lose_the_last_message_of_a_vote, model, call) == [(None, 1)] + [(2, 2)] * 7


def stop_inside_a_vote(store, model: str, collective: int) -> None:
    """One rank stops before this collective of a vote, until all the others have left their call."""
    replica, gather = Replica(store, model), _gloo.PrivateGroup.all_gather
    others = dist.new_group([it for it in range(dist.get_world_size()) if it != ODD_ONE])
    made, pid = itertools.count(), [os.getpid()]
    dist.broadcast_object_list(pid, ODD_ONE)
    staged = replica.subscriber.stage(2)

    def stop_and_gather(*arguments):
        if next(made) == collective:
            # A signal to the whole process may reach another thread first, and let this one send its ballot.
            signal.raise_signal(signal.SIGSTOP)
        return gather(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        if is_odd_one():
            patch.setattr(_gloo.PrivateGroup, "all_gather", stop_and_gather)
            with contextlib.suppress(reshard.Timeout):
                staged.apply(timeout=0 if collective < 2 else PATIENT_S)
        else:
            with pytest.raises(reshard.Timeout):
                staged.apply(timeout=3)
            # Only a rank that has sent its ballot is in doubt.
            assert replica.subscriber.version == (None if collective == 2 else 1)
            assert replica.weights.eq(1).all()
            dist.barrier(others)
            os.kill(pid[0], signal.SIGCONT)
    dist.barrier()
    # Ranks may ask in different ways only if they are known to be in step.
    assert replica.subscriber.fetch(2 if is_odd_one() else None) == 2 and replica.holds(2)


@pytest.mark.parametrize("collective", range(3))
def test_a_rank_that_stops_inside_a_vote_holds_up_no_call_with_a_timeout(
    ranks, model, two_versions, collective
):
    ranks.run(stop_inside_a_vote, model, collective)


def stop_between_votes(store, model: str) -> None:
    """A first fetch has a second vote, in which the ranks compare their keys."""
    weights = torch.zeros(2)
    with Subscriber(store, model, {"w": weights}, group=dist.group.WORLD) as subscriber:
        check = subscriber._check
        with pytest.MonkeyPatch.context() as patch, pytest.raises(reshard.Timeout):
            if is_odd_one():
                patch.setattr(subscriber, "_check", lambda *it: [dist.barrier(), check(*it)][1])
            subscriber.fetch(timeout=5)
        if not is_odd_one():
            dist.barrier()
        assert not weights.any() and subscriber.fetch() == 2


def test_nor_does_one_that_stops_between_two_votes(ranks, model, two_versions):
    ranks.run(stop_between_votes, model)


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


def test_a_filter_that_ticks_names_off_a_list_loses_none(store, model, weights):
    publish(store, model, weights)
    due = dict.fromkeys(weights, True)
    assert are_same(dict(iter_weights(store, model, keep=lambda name: due.pop(name, False))), weights)
