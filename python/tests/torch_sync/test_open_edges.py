"""Limits of the fault model: tensors that hide where they are from."""

import pytest
import torch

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


def test_one_whose_original_moved_before_it_was_first_given_is_published_as_torch_reads_it(store, model):
    tensor, keeper = torch.ones(4), torch.zeros(4).untyped_storage()
    view = torch.from_dlpack(tensor)
    tensor.untyped_storage()._swap_data_ptr_(keeper)
    store.writer(model, [reshard.Shard("w", view)]).publish().wait()
    assert store.get(model, "w").tolist() == view.tolist() != tensor.tolist()


def test_a_dict_of_a_modules_tensors_is_filled_and_only_the_module_runs_its_load_hooks(store, model):
    trainer, worker, loads = torch.nn.Linear(2, 2), torch.nn.Linear(2, 2), []
    worker.register_load_state_dict_post_hook(lambda *_: loads.append(1))
    publish(store, model, trainer)
    Subscriber(store, model, dict(worker.named_parameters())).fetch()
    assert torch.equal(worker.weight, trainer.weight) and not loads
    Subscriber(store, model, worker).fetch()
    assert loads
