"""What `state_dict()` returned stands for its module, also once that has other memory."""

import copy

import pytest
import torch
import torch.distributed as dist
from torch import nn

import reshard
from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_computing import X, layers, sharded, tied, under_fsdp1
from .traits import publish


def offload_and_back(module: nn.Module) -> None:
    for parameter in module.parameters():
        parameter.data = parameter.data.clone()


def assign(module: nn.Module) -> None:
    module.load_state_dict(copy.deepcopy(module.state_dict()), assign=True)


def replace_a_layer(module: nn.Module) -> None:
    module[1] = copy.deepcopy(module[1])


@torch.no_grad()
def train(module: nn.Module) -> None:
    for parameter in module.parameters():
        parameter += 1


def renamed(module: nn.Module) -> dict:
    state = module.state_dict(prefix="policy.")
    state["first"] = state.pop("policy.0.weight")
    return state


@pytest.mark.parametrize("move", [offload_and_back, assign, replace_a_layer])
@pytest.mark.parametrize("given", [nn.Module.state_dict, renamed, lambda it: it.state_dict(keep_vars=True)])
def test_a_source_and_a_target_follow_their_modules(store, model, given, move):
    trainer, worker = layers(0), layers(1)
    with (
        Publisher(store, model, given(trainer)) as publisher,
        Subscriber(store, model, given(worker)) as subscriber,
    ):
        for _ in range(3):
            move(trainer), move(worker), train(trainer)
            subscriber.fetch(publisher.publish().wait())
            assert same_bits(worker(X), trainer(X))


def test_a_kept_dict_is_filled_too_and_an_entry_of_the_callers_stays(store, model):
    worker = layers(0)
    state = worker.state_dict()
    with Subscriber(store, model, state) as subscriber:
        state["0.bias"] = own = state["0.bias"].clone()
        for seed in (1, 2):
            offload_and_back(worker)
            subscriber.fetch(publish(store, model, layers(seed)))
            assert all(same_bits(state[key], it) for key, it in layers(seed).state_dict().items())
            assert state["0.bias"] is own and same_bits(worker[0].bias, layers(0)[0].bias)
            assert same_bits(worker[0].weight, layers(seed)[0].weight)


def test_weights_that_a_move_unties_are_followed_each(store, model):
    trainer = layers(1)
    worker = tied(0)
    with Subscriber(store, model, worker.state_dict()) as subscriber:
        worker[1].weight = nn.Parameter(worker[1].weight.clone())
        subscriber.fetch(publish(store, model, trainer))
    assert same_bits(worker(X), trainer(X))


def test_an_offloaded_module_is_refused_until_it_is_back(store, model):
    worker = layers(0)
    version, weight = publish(store, model, layers(1)), worker[0].weight.data
    with Subscriber(store, model, worker.state_dict()) as subscriber:
        worker[0].weight.data = torch.empty(0)
        with pytest.raises(reshard.InvalidArgument, match="offloading"):
            subscriber.fetch(version)
        worker[0].weight.data = weight.clone()
        subscriber.fetch(version)
    assert same_bits(worker(X), layers(1)(X))


def test_an_entry_that_cannot_be_followed_is_refused(store, model):
    trainer = layers(0)
    state = trainer.state_dict()
    state["0.weight"] = state["0.weight"].T
    with Publisher(store, model, state) as publisher:
        for _ in range(2):
            publisher.publish().wait()
        offload_and_back(trainer)
        with pytest.raises(reshard.InvalidArgument, match=r"'0\.weight'.*no longer shares"):
            publisher.publish()


def test_a_dict_does_not_follow_one_of_two_modules_that_it_may_be_of(store, model):
    trainer, other = layers(0), layers(1)
    other.load_state_dict(trainer.state_dict(), assign=True)
    with Publisher(store, model, trainer.state_dict()) as publisher:
        publisher.publish().wait()
        offload_and_back(other)
        with pytest.raises(reshard.InvalidArgument, match="no longer shares"):
            publisher.publish()


def test_a_snapshot_stays_one(store, model):
    trainer, worker = layers(0), layers(1)
    with Publisher(store, model, copy.deepcopy(trainer.state_dict())) as publisher:
        for _ in range(2):
            offload_and_back(trainer), train(trainer)
            publisher.publish().wait()
    with Subscriber(store, model, worker) as subscriber:
        subscriber.fetch()
    assert same_bits(worker(X), layers(0)(X))


def publish_copies(store, model: str, trainer: nn.Module) -> None:
    state = trainer.state_dict()
    with Publisher(store, model, state) as publisher:
        publisher.publish(step=1).wait()
        state.update(trainer.state_dict())
        publisher.publish(step=2).wait()
        with pytest.raises(reshard.InvalidArgument, match=r"copy.*published already"):
            publisher.publish(step=3)


def test_a_hooks_copies_are_published_once(store, model):
    trainer = layers(0)
    trainer.register_state_dict_post_hook(lambda _, it, *__: it.update({"0.bias": it["0.bias"].half()}))
    publish_copies(store, model, trainer)


def under_fsdp(store, model: str) -> None:
    trainer, worker = sharded(layers(0)), sharded(layers(1))
    with (
        Publisher(store, model, trainer.state_dict()) as publisher,
        Subscriber(store, model, worker.state_dict(), group=dist.group.WORLD) as subscriber,
        torch.no_grad(),
    ):
        for step in (1, 2):
            for module in (trainer, worker):
                module.double().float()
            train(trainer)
            expected = trainer(X)
            subscriber.fetch(publisher.publish(step=step).wait())
            assert same_bits(worker(X), expected)
    publish_copies(store, f"{model}-copies", under_fsdp1(layers(0)))


def test_fsdp2_is_followed_and_fsdp1s_copies_are_published_once(ranks, model):
    ranks.run(under_fsdp, model)
