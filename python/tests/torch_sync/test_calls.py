"""Ranks act only when they are in the same call."""

import asyncio
import contextlib
import os
import signal
import threading
import time
from functools import partial
from pathlib import Path

import pytest
import torch
import torch.distributed as dist

import reshard
from reshard._torch.ranks import gloo as _gloo
from reshard._torch.ranks import meeting as _meeting
from reshard.torch import Part, Publisher, Subscriber

from .traits import publish

ODD_ONE = 2
#: Long enough for a busy machine.
PATIENT_S = 120


@pytest.fixture
def two_versions(store, model) -> None:
    for name in (model, f"{model}-other"):
        for value in (1.0, 2.0):
            publish(store, name, {"w": torch.full((2,), value)})


class Replica:
    """This rank's part of a replica that has version 1."""

    def __init__(self, store, model: str, name: str = "policy") -> None:
        self.weights, self.on_look = torch.zeros(2), lambda: None
        self.open = lambda: Subscriber(store, model, self._target, name=name, group=dist.group.WORLD)
        self.subscriber = self.open()
        self.subscriber.fetch(1)

    def _target(self) -> dict:
        self.on_look()
        return {"w": self.weights}

    def holds(self, version: int) -> bool:
        return self.subscriber.version == version and bool(self.weights.eq(version).all())


def is_odd_one() -> bool:
    return dist.get_rank() == ODD_ONE


@contextlib.contextmanager
def around_ballots(action):
    """Call `action(exchange)` in place of the collective that exchanges this rank's ballots."""
    gather = _gloo.PrivateGroup.all_gather

    def instead(group, mine: torch.Tensor, *arguments):
        exchange = partial(gather, group, mine, *arguments)
        return action(exchange) if mine.dtype == torch.uint8 and len(mine) > 1 else exchange()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_gloo.PrivateGroup, "all_gather", instead)
        yield


def when_waiting(subscriber: Subscriber, action) -> None:
    """Call `action` on another thread once this rank waits for the others in a vote."""

    def watch() -> None:
        while subscriber._team._standing.meetings._offer is None:
            time.sleep(0.01)
        action()

    threading.Thread(target=watch, daemon=True).start()


def come_late_to(call, *arguments) -> None:
    """The others have given up on the call, and are at their next, by the time one rank makes it."""
    if not is_odd_one():
        with pytest.raises(reshard.Timeout):
            call(*arguments, timeout=0)
    dist.barrier()
    if is_odd_one():
        with pytest.raises(reshard.Timeout, match="given up"):
            call(*arguments, timeout=PATIENT_S)


def apply_late(store, model: str) -> None:
    replica = Replica(store, model)
    with replica.subscriber.stage(2) as staged:
        come_late_to(staged.apply)
    assert replica.holds(1)
    with replica.subscriber.stage(2, timeout=PATIENT_S) as staged:
        staged.apply()
    assert replica.holds(2)


def test_a_late_apply_is_not_carried_by_the_others_next_stage(ranks, model, two_versions):
    ranks.run(apply_late, model)


def give_up_beside_ranks_without_a_timeout(store, model: str, has_met: bool) -> None:
    """Rank 0 alone has a timeout, and the late rank comes only once that has given up twice."""
    weights, group, signals = torch.zeros(2), dist.new_group(), dist.new_group([0, ODD_ONE])
    marks = dist.distributed_c10d._get_default_store().clone()
    with Subscriber(store, model, {"w": weights}, group=group) as subscriber:
        if has_met:
            subscriber.fetch(1)
        if dist.get_rank() not in (0, ODD_ONE):
            when_waiting(subscriber, lambda: marks.add(model, 1))
        if dist.get_rank() == 0:
            while marks.add(model, 0) < 6:
                time.sleep(0.01)
            for _ in range(2):
                with pytest.raises(reshard.Timeout):
                    subscriber.fetch(2, timeout=0)
            dist.barrier(signals)
        else:
            if is_odd_one():
                dist.barrier(signals)
            with pytest.raises(reshard.Timeout, match="gave up"):
                subscriber.fetch(2, timeout=PATIENT_S if is_odd_one() else None)
        # Nothing that rank 0 left behind is taken for its part in this.
        dist.barrier(group)
        assert not weights.eq(2).any()
        assert subscriber.fetch(2) == 2 and weights.eq(2).all()


@pytest.mark.parametrize("has_met", [False, True])
def test_a_rank_keeps_its_timeout_beside_one_that_has_none(ranks, model, two_versions, has_met):
    ranks.run(give_up_beside_ranks_without_a_timeout, model, has_met)


def pause_a_rank_that_waits(store, model: str) -> None:
    """One rank comes first, and is stopped while it waits. It goes on when all others have left."""
    replica, processes = Replica(store, model), [0] * dist.get_world_size()
    dist.all_gather_object(processes, os.getpid())
    staged = replica.subscriber.stage(2)
    others = dist.new_group([it for it in range(len(processes)) if it != ODD_ONE])

    if is_odd_one():
        when_waiting(replica.subscriber, lambda: os.kill(os.getpid(), signal.SIGSTOP))
    else:
        while "\nState:\tT" not in Path(f"/proc/{processes[ODD_ONE]}/status").read_text():
            time.sleep(0.01)
        dist.barrier(others)
    with pytest.raises(reshard.Timeout):
        staged.apply(timeout=PATIENT_S if is_odd_one() else 0)
    if not is_odd_one():
        dist.barrier(others)
        os.kill(processes[ODD_ONE], signal.SIGCONT)
    dist.barrier()
    assert replica.holds(1)
    with staged:
        assert staged.apply() == 2 and replica.holds(2)


def test_a_rank_that_is_paused_while_it_waits_holds_up_no_call_with_a_timeout(ranks, model, two_versions):
    ranks.run(pause_a_rank_that_waits, model)


def poll_two_subscribers(store, first: str, second: str) -> None:
    policy, other = Replica(store, first), Replica(store, second, "other")
    come_late_to(policy.subscriber.fetch, 2)
    other.subscriber.fetch(2, timeout=PATIENT_S)
    assert policy.holds(1) and other.holds(2)


@pytest.mark.parametrize("suffix", ["", "-other"])
def test_one_subscribers_fetch_is_no_vote_for_anothers(ranks, model, two_versions, suffix):
    ranks.run(poll_two_subscribers, model, model + suffix)


def reopen_on_one_rank(store, model: str) -> None:
    replica = Replica(store, model)
    if is_odd_one():
        replica.subscriber.close()
        replica.subscriber = replica.open()
    assert replica.subscriber.fetch(2) == 2 and replica.holds(2)


def test_one_rank_may_make_a_new_subscriber(ranks, model, two_versions):
    ranks.run(reopen_on_one_rank, model)


def make_further_subscribers(store, model: str) -> None:
    def make(name: str | None = None, of: str = model) -> Subscriber:
        return Subscriber(store, of, {"w": torch.zeros(2)}, name=name, group=dist.group.WORLD)

    def refused(name: str | None) -> None:
        with pytest.raises(reshard.InvalidArgument, match="pass a name= that no open one has"):
            make(name)

    with make() as first, make("second") as second, make(of=f"{model}-other") as other:
        for name in (None, first.name, "second"):
            refused(name)
        assert [it.fetch() for it in (first, second, other)] == [2, 2, 2]
    refused(None)
    with make(first.name) as again:
        first.close()
        refused(first.name)
        assert again.fetch(1) == 1
    # One that nothing refers to isn't open, whenever the collector runs.
    cycle = [make("dropped")]
    cycle.append(cycle)
    del cycle
    make("dropped").close()


def test_a_models_further_subscribers_need_a_name_that_no_open_one_has(ranks, model, two_versions):
    ranks.run(make_further_subscribers, model)


def make_different_calls(store, model: str) -> None:
    replica = Replica(store, model)
    with pytest.raises(reshard.InvalidArgument, match="different calls"):
        (replica.subscriber.fetch if is_odd_one() else replica.subscriber.stage)(2)
    with pytest.raises(reshard.InvalidArgument, match="asked for version first, and another for 2"):
        replica.subscriber.fetch("first" if is_odd_one() else None)
    assert replica.holds(1)


def test_ranks_that_make_different_calls_are_told_so(ranks, store, model, two_versions):
    store.pin(model, 1, "first")
    ranks.run(make_different_calls, model)


def interrupt_one_rank_as_it_stages(store, model: str) -> None:
    replica = Replica(store, model)
    with pytest.MonkeyPatch.context() as patch:
        # An interrupted rank waits only so long for the others.
        patch.setattr(_meeting, "MIN_WAIT_S", PATIENT_S)
        if is_odd_one():
            patch.setattr(replica, "on_look", lambda: signal.raise_signal(signal.SIGINT))
        with pytest.raises(KeyboardInterrupt if is_odd_one() else reshard.Timeout):
            replica.subscriber.fetch(2)
    assert replica.holds(1) and replica.subscriber.fetch(2) == 2


def interrupt_one_rank_in_the_vote(store, model: str) -> None:
    replica = Replica(store, model)

    def be_interrupted(exchange):
        os.kill(os.getpid(), signal.SIGINT)
        return exchange()

    if is_odd_one():
        with around_ballots(be_interrupted), pytest.raises(KeyboardInterrupt):
            replica.subscriber.fetch(2)
    else:
        replica.subscriber.fetch(2)
    assert replica.holds(2) and replica.subscriber.fetch(1) == 1


def interrupt_one_rank_as_it_waits(store, model: str) -> None:
    replica = Replica(store, model)
    if is_odd_one():
        when_waiting(replica.subscriber, lambda: os.kill(os.getpid(), signal.SIGINT))
        with pytest.raises(KeyboardInterrupt):
            replica.subscriber.fetch(2, timeout=PATIENT_S)
    dist.barrier()
    # Were its ballot still counted, the others would go on without it.
    if not is_odd_one():
        with pytest.raises(reshard.Timeout):
            replica.subscriber.fetch(2, timeout=0)
    dist.barrier()
    assert replica.holds(1) and replica.subscriber.fetch(2, timeout=PATIENT_S) == 2


def cancel_the_wait_for_an_absent_rank(store, model: str) -> None:
    replica, waits = Replica(store, model), threading.Event()

    async def fetch() -> None:
        fetching = asyncio.create_task(reshard.to_thread(replica.subscriber.fetch, 2))
        assert await asyncio.to_thread(waits.wait, PATIENT_S)
        fetching.cancel()
        await fetching

    if is_odd_one():
        when_waiting(replica.subscriber, waits.set)
        with pytest.raises(asyncio.CancelledError):
            asyncio.run(fetch())
    dist.barrier()
    assert replica.holds(1) and replica.subscriber.fetch(2) == 2


def with_ctrl_c(store, scenario, model: str) -> None:
    """A rank may have inherited SIGINT ignored."""
    signal.signal(signal.SIGINT, signal.default_int_handler)
    scenario(store, model)


@pytest.mark.parametrize(
    "scenario",
    [
        interrupt_one_rank_as_it_stages,
        interrupt_one_rank_in_the_vote,
        interrupt_one_rank_as_it_waits,
        cancel_the_wait_for_an_absent_rank,
    ],
)
def test_an_interruption_leaves_the_replica_whole_and_the_group_usable(ranks, model, two_versions, scenario):
    ranks.run(with_ctrl_c, scenario, model)


def make_a_mistake_on_one_rank(store, model: str) -> None:
    for mistake in (torch.zeros(4, dtype=torch.complex128), Part(torch.zeros(4), (6,), (8,))):
        source = {f"stage{dist.get_rank()}": mistake if is_odd_one() else torch.zeros(4)}
        with pytest.raises(reshard.InvalidArgument, match=f"stage{ODD_ONE}"):
            Publisher(store, model, source, timeout=PATIENT_S)


def test_a_tensor_that_one_rank_cannot_store_raises_on_all(ranks, model):
    ranks.run(make_a_mistake_on_one_rank, model)


def change_a_tensor_on_one_rank(store, model: str) -> None:
    source = {f"stage{dist.get_rank()}": torch.zeros(4)}
    with Publisher(store, model, lambda: source, timeout=PATIENT_S) as publisher:
        if is_odd_one():
            source["added"] = torch.zeros(4)
            with pytest.raises(reshard.InvalidArgument) as raised:
                publisher.publish(step=1)
        else:
            with pytest.raises(reshard.Error) as raised:
                publisher.publish(step=1).wait()
        assert raised.value.code == "tensors_changed"


def test_every_rank_gets_the_code_of_one_ranks_failure(ranks, model):
    ranks.run(change_a_tensor_on_one_rank, model)
