"""Boxes that several ranks give."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reshard
from reshard import Shard


@pytest.mark.parametrize("drifting", range(3))
@pytest.mark.parametrize("store_as", [None, "bf16"])
def test_replicas_that_drift_apart_later_are_named(store, model, drifting, store_as):
    # One rank's arrays have another order in memory, which must not count as a difference.
    arrays = [
        {name: np.arange(12, dtype=np.float32).reshape(3, 4).copy(order) for name in ("a", "mean", "z")}
        for order in "CCF"
    ]
    launch = store.launch()

    def open_rank(rank):
        shards = [
            Shard(name, array, (0, 0), array.shape, store_as=store_as) for name, array in arrays[rank].items()
        ]
        return store.writer(model, shards, rank=rank, world_size=3, launch=launch)

    with ThreadPoolExecutor(3) as pool:
        writers = list(pool.map(open_rank, range(3)))
    for version in (1, 2):
        assert {commit.wait() for commit in [writer.publish(step=version) for writer in writers]} == {version}
    arrays[drifting]["mean"][2, 1] += 1
    named = rf'"mean": rank 0 and rank {max(drifting, 1)} .* batch norm.* broadcast'
    for commit in [writer.publish(step=3) for writer in writers]:
        with pytest.raises(reshard.InvalidArgument, match=named):
            commit.wait()
    assert store.versions(model) == [1, 2]
