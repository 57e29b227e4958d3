"""What is known to go wrong with views."""

import pytest
import torch
from known import known_bug

import reshard


@known_bug("tensor-over-a-moved-tensor", certain=True)
def test_a_tensor_that_torch_made_over_one_that_has_moved_is_refused(store, model):
    tensor = torch.ones(4)
    writer = store.writer(model, [reshard.Shard("w", torch.from_dlpack(tensor))])
    # This keeps the old memory, so that the test itself reads none that is freed.
    keeper = torch.ones(4).untyped_storage()
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    with pytest.raises(reshard.InvalidArgument):
        writer.publish().wait()
