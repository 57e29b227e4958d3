"""What is known to go wrong with views and timeouts."""

import contextlib
import time

import pytest
import torch
import torch.distributed as dist
from known import known_bug
from torch.distributed.distributed_c10d import _get_default_store

import reshard
from reshard.torch import Subscriber

from .traits import publish


def test_a_tensor_that_torch_made_over_one_that_has_moved_is_refused(store, model):
    tensor = torch.ones(4)
    writer = store.writer(model, [reshard.Shard("w", torch.from_dlpack(tensor))])
    # This keeps the old memory, so that the test itself reads none that is freed.
    keeper = torch.ones(4).untyped_storage()
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    with pytest.raises(reshard.InvalidArgument):
        writer.publish().wait()


@known_bug("tensor-over-a-moved-tensor", certain=True)
def test_so_is_one_whose_original_moved_before_it_was_first_given(store, model):
    tensor, keeper = torch.ones(4), torch.ones(4).untyped_storage()
    view = torch.from_dlpack(tensor)
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    with pytest.raises(reshard.InvalidArgument):
        store.writer(model, [reshard.Shard("w", view)]).publish().wait()


def stop_inside_a_vote(store, model: str) -> bool:
    """Rank 1 goes on once rank 0 has left its call, or has had time to. Returns whether it had left."""
    marks, gather, had_left = _get_default_store(), dist.all_gather_object, []

    def stop_and_gather(*arguments, **keywords) -> None:
        deadline = time.monotonic() + 8
        while not marks.check([model]) and time.monotonic() < deadline:
            time.sleep(0.1)
        had_left.append(marks.check([model]))
        gather(*arguments, **keywords)

    with Subscriber(store, model, {"w": torch.zeros(2)}, group=dist.new_group()) as subscriber:
        subscriber.fetch()
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(reshard.Error):
            if dist.get_rank() == 1:
                patch.setattr(dist, "all_gather_object", stop_and_gather)
            subscriber.fetch(timeout=2)
        if dist.get_rank() == 0:
            marks.set(model, "left")
    return any(had_left)


@known_bug("timeout-ignored-inside-a-collective")
def test_a_rank_that_stops_inside_a_vote_holds_up_no_call_with_a_timeout(ranks, store, model):
    publish(store, model, {"w": torch.ones(2)})
    assert ranks.run(stop_inside_a_vote, model)[1]
