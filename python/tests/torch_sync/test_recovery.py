"""Trainers that make a new Publisher after a failure."""

import pytest
import torch
import torch.distributed as dist

import reshard
from reshard.torch import Publisher

from .ranks import WORLD

STEPS = 9


def train(store, model, waiting, fault):
    """Each rank has a tensor of its own, which holds the step. Returns the rank's errors."""
    rank, errors = dist.get_rank(), []
    state, broken = {f"rank{rank}": torch.zeros(1)}, []

    def source():
        if broken:
            raise broken.pop()
        return state

    publisher = Publisher(store, model, source)
    for step in range(1, STEPS + 1):
        state[f"rank{rank}"].fill_(step)
        failing = fault if (rank, step) == (0, 3) else None
        broken += [MemoryError()] if failing == "source" else []
        if failing:
            dist.barrier()  # The others have sent this step, and so hear of the failure later.
        try:
            meta = float("nan") if failing == "meta" else None
            commit = publisher.publish(step=step, meta=meta)
            if rank > 0 and step == 3:
                dist.barrier()
            if rank in waiting:
                commit.wait()
        except (reshard.Error, MemoryError) as error:
            errors.append(str(error))
            publisher = Publisher(store, model, source)
    publisher.close()
    return errors


def saved_steps(store, model):
    saved = [
        {store.get(model, f"rank{rank}", version).item() for rank in range(WORLD)}
        for version in store.versions(model)
    ]
    assert all(len(steps) == 1 for steps in saved), saved
    return [steps.pop() for steps in saved]


@pytest.mark.parametrize(("waiting", "fault"), [((), "meta"), ((0,), "source"), (range(WORLD), "source")])
def test_the_loop_carries_on(ranks, store, model, waiting, fault):
    store.configure(model, retain=100)
    ranks.run(train, model, waiting, fault)
    assert saved_steps(store, model)[-4:] == [6, 7, 8, 9]


def publish_without_a_step(store, model):
    with Publisher(store, model, {f"rank{dist.get_rank()}": torch.zeros(1)}) as publisher:
        dist.barrier()
        with pytest.raises(reshard.InvalidArgument, match="add `step=`"):
            publisher.publish()


def test_ranks_that_give_no_step_are_all_told_what_to_do(ranks, store, model):
    ranks.run(publish_without_a_step, model)
    assert store.versions(model) == []


def train_in_lockstep(store, model):
    """The loop that the docs give for ranks that run collectives."""
    rank = dist.get_rank()
    state = {f"rank{rank}": torch.zeros(1)}
    publisher = Publisher(store, model, state)
    for step in range(1, STEPS + 1):
        state[f"rank{rank}"].fill_(step)
        failed = torch.zeros(1)
        try:
            publisher.publish(step=step, meta=float("nan") if (rank, step) == (0, 3) else None)
        except reshard.Error:
            failed += 1
        dist.all_reduce(failed)
        if failed:
            publisher = Publisher(store, model, state)
    publisher.close()


def test_ranks_that_agree_to_reopen_lose_only_the_failed_step(ranks, store, model):
    store.configure(model, retain=100)
    ranks.run(train_in_lockstep, model)
    assert saved_steps(store, model) == [1, 2, 4, 5, 6, 7, 8, 9]


def go_back(store, model):
    rank = dist.get_rank()
    state = {f"rank{rank}": torch.zeros(1)}

    def save(publisher, step):
        state[f"rank{rank}"].fill_(step)
        publisher.publish(step=step).wait()

    # With no failure, each Publisher is a new launch.
    for step in 7, 5:
        with Publisher(store, model, state) as publisher:
            save(publisher, step)
    publisher = Publisher(store, model, state)
    with pytest.raises(reshard.Error, match="meta"):
        publisher.publish(step=6, meta=float("nan") if rank == 0 else None).wait()

    publisher = Publisher(store, model, state)
    dist.barrier()
    with pytest.raises(reshard.InvalidArgument, match=r"step 3 after step 6.*relaunch=True"):
        save(publisher, 3)
    with pytest.raises(reshard.InvalidArgument, match="the launch is over"):
        Publisher(store, model, state)
    with Publisher(store, model, state, relaunch=True) as publisher:
        save(publisher, 3)


def test_after_a_failure_going_back_takes_a_relaunch(ranks, store, model):
    store.configure(model, retain=100)
    ranks.run(go_back, model)
    assert saved_steps(store, model) == [7, 5, 3]


def restart_one_rank(store, model):
    state = {f"rank{dist.get_rank()}": torch.ones(1)}
    publisher = Publisher(store, model, state)
    with pytest.raises(reshard.InvalidArgument, match="meta"):
        publisher.publish(step=1, meta=float("nan"))
    if dist.get_rank() == 1:
        # A restarted process remembers no Publisher.
        reshard.torch._publisher._agreed.clear()
    with pytest.raises(reshard.InvalidArgument, match=r"not all of these ranks.*relaunch=True"):
        Publisher(store, model, state)
    with Publisher(store, model, state, relaunch=True) as publisher:
        publisher.publish(step=1)


def test_after_a_failure_a_restarted_rank_takes_a_relaunch(ranks, store, model):
    ranks.run(restart_one_rank, model)
    assert saved_steps(store, model) == [1]


def count_publishes(store, model):
    """As the adapters do, whose ranks vote before each publish."""
    state = {f"rank{dist.get_rank()}": torch.zeros(1)}
    with Publisher(store, model, state, relaunch=True) as publisher:
        for count, step in enumerate([5, 5, 0]):
            state[f"rank{dist.get_rank()}"].fill_(count)
            publisher._vouch()
            publisher.publish(step=step).wait()


def test_for_ranks_that_vote_a_step_is_only_a_label(ranks, store, model):
    ranks.run(count_publishes, model)
    assert saved_steps(store, model) == [0, 1, 2]
    assert [store.info(model, it).step for it in store.versions(model)] == [5, 5, 0]
