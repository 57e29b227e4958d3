"""Parts that a trainer declares frozen."""

import contextlib

import peft
import pytest
import torch

import reshard
from reshard.torch import KeyMismatch, Publisher, Subscriber

from .families import assert_same, build, wholes

PART = "model.layers.1"


def test_a_subscriber_keeps_a_frozen_part_but_misses_any_other(store, model):
    trainer, worker = (build("llama", seed, num_hidden_layers=11) for seed in (1, 2))
    kept = {name: it for name, it in wholes(worker).items() if name.startswith(f"{PART}.")}
    trainer.get_submodule(PART).requires_grad_(False)
    with Subscriber(store, model, worker) as subscriber:
        subscriber.fetch(Publisher(store, model, trainer, frozen=[PART]).publish().wait())
        assert_same(wholes(worker), wholes(trainer) | kept)

        rest = {name: it for name, it in wholes(trainer).items() if name not in kept}
        subscriber.fetch(Publisher(store, model, rest, frozen=[PART]).publish().wait())
        for frozen in ([], [f"{PART}.mlp"]):
            with pytest.raises(KeyMismatch, match=f"{PART}.self_attn"):
                subscriber.fetch(Publisher(store, model, rest, frozen=frozen).publish().wait())


def test_a_part_that_is_trained_cannot_be_frozen(store, model):
    trainer = build("llama", 1)
    with pytest.raises(reshard.InvalidArgument, match="declared frozen, but requires a gradient"):
        Publisher(store, model, trainer, frozen=[PART])
    publisher = Publisher(store, model, trainer.requires_grad_(False), frozen=[PART])
    trainer.requires_grad_(True)
    with pytest.raises(reshard.InvalidArgument, match="declared frozen, but requires a gradient"):
        publisher.publish()


@pytest.mark.parametrize("kind", [dict, iter])
def test_a_trained_part_is_refused_without_its_module_too(store, model, kind):
    trainer = build("llama", 1).requires_grad_(False)
    publisher = Publisher(store, model, lambda: kind(trainer.named_parameters()), frozen=[PART])
    trainer.requires_grad_(True)
    with pytest.raises(reshard.InvalidArgument, match="declared frozen, but requires a gradient"):
        publisher.publish()
    with pytest.raises(reshard.InvalidArgument, match="declared frozen, but requires a gradient"):
        Publisher(store, model, lambda: kind(trainer.named_parameters()), frozen=[PART])


def test_a_part_into_which_a_trained_lora_is_merged_cannot_be_frozen(store, model):
    config = peft.LoraConfig(target_modules=["q_proj"], layers_to_transform=[1])
    trainer = peft.get_peft_model(build("llama", 1), config)
    Publisher(store, model, trainer, merge_lora=True, frozen=["model.layers.0"]).publish().wait()
    with pytest.raises(reshard.InvalidArgument, match=r"lora_A.* is declared frozen"):
        Publisher(store, model, trainer, merge_lora=True, frozen=[PART])


def test_a_frozen_buffer_that_changes_is_refused(store, model):
    trainer = torch.nn.Sequential(torch.nn.BatchNorm1d(4).requires_grad_(False), torch.nn.Linear(4, 4))
    publisher = Publisher(store, model, trainer, frozen=["0"])
    trainer.eval()(torch.ones(2, 4))
    assert publisher.publish().wait() == 1
    trainer.train()(torch.ones(2, 4))
    with pytest.raises(reshard.InvalidArgument, match="running_mean' is declared frozen"):
        publisher.publish()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/frozen-values-are-not-compared.md"
)
def test_a_subscriber_has_the_trainers_frozen_part_or_is_refused(store, model):
    trainer, worker = (torch.nn.Sequential(torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 4)) for _ in "tw")
    trainer[0].requires_grad_(False)
    trainer(torch.ones(2, 4))
    publisher = Publisher(store, model, trainer, frozen=["0"])
    with contextlib.suppress(reshard.InvalidArgument):
        Subscriber(store, model, worker).fetch(publisher.publish().wait())
        assert torch.equal(worker[0].running_mean, trainer[0].running_mean)


@pytest.mark.parametrize("frozen", [PART, [""], ["model."], ["a/b"], [1], None])
def test_frozen_is_a_list_of_names(store, model, frozen):
    with pytest.raises(reshard.InvalidArgument, match="a list of modules' names"):
        Publisher(store, model, build("llama", 1), frozen=frozen)
