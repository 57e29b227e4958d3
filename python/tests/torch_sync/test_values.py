"""Tensors whose memory is not their values, and ties."""

import pytest
import torch
from torch import nn
from torch.ao.nn import quantized
from torchao.float8 import Float8LinearConfig, convert_to_float8_training
from torchao.quantization import Float8WeightOnlyConfig, Int8WeightOnlyConfig, quantize_, to_nf4

import reshard
from reshard.torch import KeyMismatch, Publisher, Subscriber, iter_weights

from . import traits
from .ranks import same_bits
from .traits import publish

SIZE = 128
X = torch.linspace(-1, 1, SIZE).view(1, SIZE)


def layer(quantisation=None) -> nn.Module:
    module = nn.Sequential(nn.Linear(SIZE, SIZE))
    if quantisation:
        quantize_(module, quantisation())
    return module


@pytest.mark.parametrize("kind", ["negated view", "conjugated view", "wrapper subclass"])
def test_values_are_stored_and_fetched_into_a_dict(store, model, kind):
    source, target = (traits.HOOKED[kind]().factor for _ in range(2))
    subscriber = Subscriber(store, model, {"w": target})
    with Publisher(store, model, {"w": source}) as publisher:
        for _ in range(3):
            values, before = torch.randn(source.shape, dtype=source.dtype), target._version
            source.copy_(values)
            subscriber.fetch(publisher.publish().wait())
            assert same_bits(dict(iter_weights(store, model))["w"], values)
            assert same_bits(target, values) and target._version > before


def test_a_view_that_becomes_negated_is_noticed(store, model):
    source = {"w": torch.ones(2)}
    with Publisher(store, model, source) as publisher:
        publisher.publish()
        publisher.publish()
        source["w"] = torch._neg_view(source["w"])
        assert (store.get(model, "w", publisher.publish().wait()) == -1).all()


def test_float8_training_syncs_with_a_plain_model_both_ways(store, model):
    config = Float8LinearConfig(enable_fsdp_float8_all_gather=True)
    first, last, wrapped = layer(), layer(), convert_to_float8_training(layer(), config=config)
    Subscriber(store, model, wrapped).fetch(publish(store, model, first))
    Subscriber(store, model, last).fetch(publish(store, model, wrapped))
    assert same_bits(last(X), first(X))


@pytest.mark.parametrize("as_dict", [False, True])
@pytest.mark.parametrize("quantisation", [Int8WeightOnlyConfig, Float8WeightOnlyConfig])
def test_quantised_layers_sync_exactly(store, model, quantisation, as_dict):
    worker = layer(quantisation)
    subscriber = Subscriber(store, model, dict(worker.state_dict()) if as_dict else worker)
    for trainer in (layer(quantisation), layer(quantisation)):
        subscriber.fetch(publish(store, model, trainer))
        assert same_bits(worker(X), trainer(X))


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(
    ("training", "serving"),
    [
        (None, Int8WeightOnlyConfig),
        (Int8WeightOnlyConfig, None),
        (Float8WeightOnlyConfig, Int8WeightOnlyConfig),
    ],
)
def test_another_quantisation_is_refused(store, model, training, serving, strict):
    worker = layer(serving)
    before = worker(X)
    with pytest.raises(reshard.InvalidArgument, match=r"'0.weight'.*quantise.*alike"):
        Subscriber(store, model, worker, strict=strict).fetch(publish(store, model, layer(training)))
    assert same_bits(worker(X), before)


def test_a_tensor_that_quantises_on_loading_takes_plain_values(store, model):
    trainer, worker, control = layer(), layer(), layer()
    for module in (worker, control):
        module[0].weight = nn.Parameter(to_nf4(module[0].weight.detach()), requires_grad=False)
    control.load_state_dict(trainer.state_dict())
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert same_bits(worker[0].weight.get_original_weight(), control[0].weight.get_original_weight())


def test_scales_that_a_state_dict_makes_from_numbers_are_loaded(store, model):
    trainer, worker = quantized.QFunctional(), quantized.QFunctional()
    trainer.scale, trainer.zero_point = 0.25, 7
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert (worker.scale, worker.zero_point) == (0.25, 7)


@pytest.mark.parametrize("handle", [Publisher, Subscriber])
@pytest.mark.parametrize(
    "view", [lambda it: it, lambda it: dict(it.state_dict()), lambda it: dict(it.named_parameters())]
)
def test_parameters_that_zero3_has_partitioned_are_refused(store, model, handle, view):
    module = nn.Linear(2, 2)
    module.weight.ds_id, module.weight.ds_shape, module.weight.data = 0, (2, 2), torch.empty(0)
    with pytest.raises(reshard.InvalidArgument, match=r"'weight'.*GatheredParameters"):
        handle(store, model, view(module))


@pytest.mark.parametrize("handle", [Publisher, Subscriber])
def test_so_is_one_of_any_name_in_a_module_with_a_hook(store, model, handle):
    module = nn.ParameterDict({"experts": nn.Parameter(torch.empty(0))})
    module.experts.ds_id, module.experts.ds_shape = 0, (2, 2)
    module.register_state_dict_post_hook(lambda *_: None)
    with pytest.raises(reshard.InvalidArgument, match=r"'experts'.*GatheredParameters"):
        handle(store, model, module)


@pytest.mark.parametrize("hooked", [False, True])
def test_a_tied_target_takes_an_untied_version_only_if_the_values_are_equal(store, model, hooked):
    trainer, worker = traits.Tied(), traits.Tied()
    if hooked:
        worker.register_load_state_dict_post_hook(lambda *_: None)
    subscriber = Subscriber(store, model, worker)
    trainer[2].weight = nn.Parameter(trainer[0].weight.detach().clone())
    with Publisher(store, model, trainer) as publisher:
        subscriber.fetch(publisher.publish().wait())
        first = trainer[0].weight.detach().clone()
        trainer[0].weight.data[-1, -1] += 1
        with pytest.raises(reshard.InvalidArgument, match=r"'0.weight' and '2.weight'.*untie"):
            subscriber.fetch(publisher.publish().wait())
    assert subscriber.version == 1 and same_bits(worker[2].weight, first)


def test_keys_may_change_their_order_but_not_their_ties(store, model):
    table = torch.ones(2)
    source = {"embed": table, "other": torch.zeros(2), "head": table}
    with Publisher(store, model, lambda: source) as publisher:
        source = dict(reversed(source.items()))
        publisher.publish().wait()
        assert {name: it.sum() for name, it in iter_weights(store, model)} == {
            "embed": 2,
            "head": 2,
            "other": 0,
        }
        source["head"] = table + 1
        with pytest.raises(reshard.InvalidArgument, match=r"'head'.*untied"):
            publisher.publish()


def test_a_target_with_a_quantised_tensor_says_which_keys_differ(store, model):
    publish(store, model, layer())
    with pytest.raises(KeyMismatch) as caught:
        Subscriber(store, model, dict(layer(Int8WeightOnlyConfig).state_dict()), strict=False).fetch()
    assert caught.value.unexpected_keys == ["0.weight"]
