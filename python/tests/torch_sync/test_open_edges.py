"""What is known to go wrong with views and timeouts."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
import torch.distributed as dist
from known import known_bug

import reshard
from reshard.torch import Subscriber

from .test_storages import wait_until_lent
from .traits import publish


@known_bug("dlpack-view-of-moved-tensor", certain=True)
def test_a_dlpack_view_of_a_tensor_that_has_moved_is_refused(store, model):
    tensor = torch.ones(4)
    writer = store.writer(model, [reshard.Shard("w", np.from_dlpack(tensor))])
    # This keeps the old memory, so that the test itself reads none that is freed.
    keeper = torch.ones(4).untyped_storage()
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    with pytest.raises(reshard.InvalidArgument):
        writer.publish().wait()


@known_bug("shared-storage-freed-during-a-call")
def test_a_shared_storage_cannot_be_freed_during_a_call(own_cluster, model):
    shared, private = torch.zeros(8).share_memory_(), torch.zeros(8)
    with reshard.connect(own_cluster.url, node=False) as store, ThreadPoolExecutor(1) as pool:
        store.writer(model, [reshard.Shard("w", torch.ones(16))]).publish().wait()
        held, shards = (
            store.hold(model),
            [reshard.Shard("w", shared, (0,)), reshard.Shard("w", private, (8,))],
        )
        with own_cluster.paused():
            wait_until_lent(private, pool.submit(held.read, shards))
            assert not shared.untyped_storage().resizable()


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
