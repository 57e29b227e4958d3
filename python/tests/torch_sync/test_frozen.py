"""Parts that a trainer declares frozen."""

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
    with Subscriber(store, model, worker) as subscriber:
        rest = {name: it for name, it in wholes(trainer).items() if name not in kept}
        subscriber.fetch(Publisher(store, model, rest, frozen=[PART]).publish().wait())
        assert_same(wholes(worker), wholes(trainer) | kept)
        for frozen in ([], [f"{PART}.mlp"]):
            with pytest.raises(KeyMismatch, match=f"{PART}.self_attn"):
                subscriber.fetch(Publisher(store, model, rest, frozen=frozen).publish().wait())


@pytest.mark.parametrize("kind", [None, dict, iter])
@pytest.mark.parametrize("is_trained", [False, True])
def test_a_subscriber_gets_a_frozen_part_that_the_trainer_has(store, model, kind, is_trained):
    trainer, worker = (torch.nn.Sequential(torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 4)) for _ in "tw")
    trainer[0].requires_grad_(is_trained)
    tensors = [*trainer.named_parameters(), *trainer.named_buffers()]
    publisher = Publisher(store, model, (lambda: kind(tensors)) if kind else trainer, frozen=["0"])
    subscriber = Subscriber(store, model, worker)
    for _ in range(2):
        trainer(torch.ones(2, 4))
        trainer[0].weight.data += 1
        subscriber.fetch(publisher.publish().wait())
        assert_same(wholes(worker), wholes(trainer))


def test_a_lora_that_is_merged_into_a_frozen_part_reaches_the_subscriber(store, model):
    config = peft.LoraConfig(target_modules=["q_proj"], layers_to_transform=[1], init_lora_weights=False)
    trainer, worker = peft.get_peft_model(build("llama", 1), config), build("llama", 1)
    version = Publisher(store, model, trainer, merge_lora=True, frozen=[PART]).publish().wait()
    Subscriber(store, model, worker).fetch(version)
    assert_same(wholes(worker), wholes(trainer.merge_and_unload()))


@pytest.mark.parametrize("frozen", [PART, [""], ["model."], ["a/b"], [1], None])
def test_frozen_is_a_list_of_names(store, model, frozen):
    with pytest.raises(reshard.InvalidArgument, match="a list of modules' names"):
        Publisher(store, model, build("llama", 1), frozen=frozen)
