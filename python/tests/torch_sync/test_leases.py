"""Which calls keep only a lease on their version."""

import pytest
import torch

import reshard
from reshard.torch import Publisher, Subscriber, iter_weights


def reader(store, model):
    return store.reader(model, [reshard.Shard("w", torch.zeros(8).numpy())])


def subscriber(store, model):
    return Subscriber(store, model, {"w": torch.zeros(8)})


def begun(weights):
    next(weights)
    return weights


@pytest.mark.parametrize("node", [True, False])
@pytest.mark.parametrize(
    ("take", "is_lease"),
    [
        (lambda store, model, _: store.hold(model), False),
        (lambda store, model, _: store.lease(model), True),
        (lambda store, model, own: own(reader).stage(), False),
        (lambda store, model, own: own(reader).stage(lease=True), True),
        (lambda store, model, own: own(subscriber).stage(), False),
        (lambda store, model, own: own(subscriber).stage(lease=True), True),
        (lambda store, model, _: begun(iter_weights(store, model)), True),
        (lambda store, model, _: begun(iter_weights(store, model, spool=False)), False),
    ],
)
def test_a_call_has_its_tenure_by_the_time_that_it_returns(cluster, model, node, take, is_lease):
    with reshard.connect(node=node) as store:
        with Publisher(store, model, {"w": torch.ones(8)}) as publisher:
            publisher.publish().wait()
        opened = []
        taken = take(store, model, lambda make: opened.append(make(store, model)) or opened[0])
        holds = [(it["holds"], it["leases"]) for it in cluster.status()["holds"] if it["model"] == model]
        assert holds == [(1, is_lease)]
        taken.close()
