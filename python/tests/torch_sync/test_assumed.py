"""A subscriber whose target has been loaded from a checkpoint."""

import copy

import pytest
import torch

from reshard.torch import Publisher, Subscriber


@pytest.mark.parametrize(("assume", "mirror"), [(1, False), (1, True), ("absent", False)])
def test_a_subscriber_pulls_only_the_changes_since_its_checkpoint(store, model, assume, mirror):
    trained = torch.nn.Linear(512, 512)
    served = copy.deepcopy(trained)
    with Publisher(store, model, trained) as publisher:
        publisher.publish(step=1).wait()
        trained.weight.data[::50] += 1
        publisher.publish(step=2).wait()
    with Subscriber(store, model, served, assume=assume, mirror=mirror) as subscriber:
        assert subscriber.fetch() == 2
        assert (subscriber.last_read.received_bytes < trained.weight.nbytes / 10) == (assume == 1)
    assert all(map(torch.equal, served.parameters(), trained.parameters()))
