"""What is known to go wrong with views and timeouts."""

import contextlib
import time

import pytest
import torch
import torch.distributed as dist
from known import known_bug

import reshard
from reshard.torch import Subscriber

from .traits import publish


@known_bug("tensor-over-a-moved-tensor", certain=True)
def test_a_tensor_that_torch_made_over_one_that_has_moved_is_refused(store, model):
    tensor = torch.ones(4)
    writer = store.writer(model, [reshard.Shard("w", torch.from_dlpack(tensor))])
    # This keeps the old memory, so that the test itself reads none that is freed.
    keeper = torch.ones(4).untyped_storage()
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    with pytest.raises(reshard.InvalidArgument):
        writer.publish().wait()


def fetch_beside_a_late_rank(store, model):
    """Returns whether this rank's call timed out. Only rank 0 gives a timeout."""
    rank = dist.get_rank()
    with Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.group.WORLD) as subscriber:
        dist.barrier()
        time.sleep({0: 1, 1: 6}.get(rank, 0))
        with contextlib.suppress(reshard.Timeout):
            subscriber.fetch(timeout=None if rank else 2)
            return False
        return True


@known_bug("timeout-ignored-inside-a-collective")
def test_a_rank_keeps_its_timeout_beside_one_that_has_none(ranks, store, model):
    publish(store, model, {"w": torch.ones(2)})
    assert ranks.run(fetch_beside_a_late_rank, model)[0]
