"""Tensors that hide where they are from, and what else depends on them."""

import gc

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


@pytest.mark.parametrize("code", ["pre_hook", "post_hook", "method"])
def test_a_dict_of_parameters_is_refused_if_their_module_has_loading_code(store, model, code):
    trainer, worker = (torch.nn.Sequential(torch.nn.Linear(2, 2)) for _ in "tw")
    publish(store, model, trainer)
    parameters = dict(worker.named_parameters())
    assert Subscriber(store, model, parameters).fetch() == 1
    if code == "method":
        worker._load_from_state_dict = lambda *_: None
    else:
        getattr(worker, f"register_load_state_dict_{code}")(lambda *_: None)
    for target in parameters, lambda: parameters:
        with pytest.raises(reshard.InvalidArgument, match="doesn't run for a dict"):
            Subscriber(store, model, target)
    torch.nn.init.zeros_(worker[0].weight)
    Subscriber(store, model, {name: it.detach() for name, it in parameters.items()}).fetch()
    assert torch.equal(worker[0].weight, trainer[0].weight)


def test_a_wrapper_that_is_gone_refuses_no_dict(store, model):
    publish(store, model, worker := torch.nn.Linear(2, 2))
    wrapper = torch.nn.Sequential(worker)
    wrapper.register_load_state_dict_post_hook(lambda *_, cycle=wrapper: None)
    gc.collect()
    del wrapper
    assert Subscriber(store, model, dict(worker.named_parameters())).fetch() == 1


@pytest.mark.parametrize("way", ["fetch", "load", "rebound", "copy", "read"])
def test_a_read_between_a_forward_pass_and_its_backward_pass_is_noticed(store, model, way):
    store.writer(model, [reshard.Shard("w", torch.ones(4))]).publish().wait()
    weight = torch.zeros(4, requires_grad=True)
    shards, others = ([reshard.Shard("w", it)] for it in (weight, torch.zeros(4)))
    reader = store.reader(model, iter(shards if way in ("fetch", "load") else others))
    loss = (weight * weight).sum()
    match way:
        case "copy":
            reader.stage().copy(shards)
        case "read":
            store.hold(model).read(shards)
        case "rebound":
            reader.rebind(shards)
            reader.fetch()
        case _:
            getattr(reader, way)()
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()
