"""What is known to go wrong with tensors that hide where they are from."""

from contextlib import suppress

import pytest
import torch
from known import known_bug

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


@known_bug("dict-target-runs-no-load-hooks", certain=True)
def test_a_dict_of_a_modules_tensors_runs_its_load_hooks_or_is_refused(store, model):
    worker, loads = torch.nn.Linear(2, 2), []
    worker.register_load_state_dict_post_hook(lambda *_: loads.append(1))
    publish(store, model, torch.nn.Linear(2, 2))
    with suppress(reshard.InvalidArgument):
        Subscriber(store, model, dict(worker.named_parameters())).fetch()
        assert loads
