"""Ranks that are absent, tie their tensors differently, or have buffers of their own."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import reshard
from reshard.torch import KeyMismatch, Publisher, Subscriber, iter_weights

from .ranks import same_bits
from .traits import linear, publish

ABSENT = 6
#: Long enough for a busy machine.
PATIENT_S = 120


def miss_a_call(store, model: str) -> None:
    present, weights = dist.get_rank() != ABSENT, torch.zeros(2)
    if present:
        with pytest.raises(reshard.Timeout, match="of the group's 8 ranks"):
            Publisher(store, model, {"w": torch.ones(2)}, timeout=0.1)
    # No collective of the call that gave up is left to be confused with this one.
    dist.barrier()
    publish(store, model, {"w": torch.ones(2)}, timeout=PATIENT_S)

    with Subscriber(store, model, {"w": weights}, group=dist.group.WORLD) as subscriber:
        with subscriber.stage(timeout=PATIENT_S) as staged:
            for call in (subscriber.fetch, staged.apply):
                if present:
                    with pytest.raises(reshard.Timeout):
                        call(timeout=0.1)
                dist.barrier()
        assert subscriber.version is None and not weights.any()
        assert subscriber.fetch(timeout=PATIENT_S) == 1 and weights.all()


def test_a_timeout_holds_when_a_rank_never_arrives_and_the_group_goes_on(ranks, model):
    ranks.run(miss_a_call, model)


def publish_ties(store, model: str, holdings: list[str]) -> None:
    """Each letter is a name. A comma separates names that the rank doesn't tie."""
    groups = holdings[dist.get_rank() % len(holdings)].split(",")
    publish(
        store, model, {name: table for group in groups for table in [torch.arange(4.0)] for name in group}
    )


@pytest.mark.parametrize(
    ("holdings", "stored"),
    [
        (["ab", "ba"], 1),
        (["a", "ba"], 1),
        (["ab", "b"], 1),
        (["a", "ab", "b"], 2),
        (["ab", "a,b"], 2),
        (["ab", "cb"], 1),
    ],
)
def test_ties_may_differ_between_ranks(ranks, store, model, holdings, stored):
    ranks.run(publish_ties, model, holdings)
    tensors = dict(iter_weights(store, model))
    assert set(tensors) == set("".join(holdings)) - {","}
    assert all(same_bits(it, torch.arange(4.0)) for it in tensors.values())
    assert sum(it.alias_of is None for it in store.info(model).tensors.values()) == stored


def train_batch_norm(store, model: str) -> None:
    trainer = DistributedDataParallel(nn.BatchNorm1d(2))
    with Publisher(store, model, trainer) as publisher:
        publisher.publish(step=0).wait()
        trainer(torch.arange(8.0).view(4, 2) * dist.get_rank()).sum().backward()
        with pytest.raises(reshard.InvalidArgument, match=r'"running_(mean|var)".*by design.*broadcast'):
            publisher.publish(step=1).wait()
    with Publisher(store, model, trainer) as publisher:
        for buffer in trainer.buffers():
            dist.broadcast(buffer, src=0)
        publisher.publish(step=1).wait()
    publish(store, model, trainer if dist.get_rank() == 0 else {})


def test_batch_norm_under_ddp_is_refused_until_its_buffers_agree(ranks, store, model):
    ranks.run(train_batch_norm, model)
    assert store.versions(model) == [1, 2, 3]


def fail_one_load(store, model: str) -> None:
    worker, failing = linear(), dist.get_rank() == 1
    if failing:
        worker.register_load_state_dict_post_hook(lambda *_: 1 / 0)
    subscriber = Subscriber(store, model, worker, group=dist.group.WORLD)
    with pytest.raises(reshard.Error, match="fetch again" if failing else "hold different weights"):
        subscriber.fetch()
    assert subscriber.version == (None if failing else 1)


def test_a_load_that_fails_on_one_rank_raises_on_all(ranks, store, model):
    publish(store, model, linear())
    ranks.run(fail_one_load, model)


def match_on_one_rank(store, model: str) -> None:
    target = {f"stage{dist.get_rank()}": torch.zeros(2)}
    subscriber = Subscriber(store, model, target, group=dist.group.WORLD, strict=False)
    assert subscriber.fetch(1) == 1
    with pytest.raises(KeyMismatch, match="nothing would be loaded"):
        subscriber.fetch(2)


def test_a_replica_needs_a_match_on_some_rank(ranks, store, model):
    for name in ("stage3", "other"):
        publish(store, model, {name: torch.ones(2)})
    ranks.run(match_on_one_rank, model)
