"""What is known to go wrong with views."""

import pytest
import torch
from known import known_bug

import reshard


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
