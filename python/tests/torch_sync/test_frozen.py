"""Parts that a trainer declares frozen."""

import copy

import peft
import pytest
import torch
from known import known_bug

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


class Run:
    """A trainer of a tower and a text model, and a worker that has started from the same checkpoint."""

    def __init__(self, store, model, is_hooked):
        self.store, self.model = store, model
        self.worker = torch.nn.ModuleDict(
            {it: torch.nn.Linear(40, 40, bias=False) for it in ("tower", "text")}
        )
        self.tower = self.worker.tower.weight.detach().clone()
        if is_hooked:
            self.worker.register_load_state_dict_post_hook(lambda *_: None)
        self.fetch = Subscriber(store, model, self.worker).fetch

    def publish(self, tower=None):
        source = {"text.weight": torch.rand(40, 40)} | ({} if tower is None else {"tower.weight": tower})
        with Publisher(
            self.store, self.model, source, frozen=["tower"] if tower is None else []
        ) as publisher:
            return publisher.publish().wait()

    def is_refused(self, version):
        before = wholes(self.worker)
        with pytest.raises(
            reshard.InvalidArgument, match=r"leaves 'tower\.weight' out as frozen, but version"
        ):
            self.fetch(version)
        assert_same(wholes(self.worker), before)


@pytest.mark.parametrize("is_hooked", [False, True])
@pytest.mark.parametrize("has_followed", [False, True])
def test_a_rollback_never_keeps_a_later_versions_values_in_a_frozen_part(
    store, model, is_hooked, has_followed
):
    run = Run(store, model, is_hooked)
    good = run.publish()
    if has_followed:
        run.fetch(good)
    (trained := run.tower.clone())[-1, -1] += 1
    run.fetch(run.publish(trained))
    run.is_refused(store.revert(model, good))
    run.is_refused(run.publish())
    run.fetch(run.publish(run.tower))
    run.fetch(run.publish())
    assert torch.equal(run.worker.tower.weight, run.tower)


@pytest.mark.parametrize("is_hooked", [False, True])
def test_whole_versions_may_bring_a_frozen_part_and_repeat_it(store, model, is_hooked):
    run, tower = Run(store, model, is_hooked), torch.rand(40, 40)
    for given in torch.rand(40, 40), tower:
        run.fetch(run.publish(given))
    run.fetch(earlier := run.publish())
    run.fetch(run.publish(tower))
    run.fetch(earlier)
    assert torch.equal(run.worker.tower.weight, tower)


class Counting(torch.nn.Linear):
    def get_extra_state(self):
        return self.count

    def set_extra_state(self, state):
        self.count = state.clone()


def test_a_whole_version_may_repeat_frozen_state_that_is_no_parameter_or_buffer(store, model):
    trainer = torch.nn.ModuleDict({"tower": Counting(4, 4), "text": torch.nn.Linear(4, 4)})
    trainer.tower.count = torch.ones(1)
    fetch, text = Subscriber(store, model, copy.deepcopy(trainer)).fetch, {"text": trainer.text}

    def follow(source, **options):
        with Publisher(store, model, source, **options) as publisher:
            return fetch(publisher.publish().wait())

    follow(torch.nn.ModuleDict(text), frozen=["tower"])
    follow(trainer)
    assert follow(torch.nn.ModuleDict(text), frozen=["tower"]) == 3
    trainer.tower.count += 1
    follow(trainer)
    with pytest.raises(reshard.InvalidArgument, match=r"leaves 'tower\._extra_state' out as frozen"):
        follow(torch.nn.ModuleDict(text), frozen=["tower"])


@known_bug("late-reader-keeps-a-rolled-back-frozen-part", AssertionError, "has the rolled-back tower")
def test_a_reader_that_joined_at_the_bad_version_notices_a_rollback_that_it_skips(store, model):
    run = Run(store, model, is_hooked=False)
    good = run.publish()
    run.fetch(run.publish(run.tower + 1))
    store.revert(model, good)
    resumed = run.publish()
    try:
        run.fetch(resumed)
    except reshard.InvalidArgument:
        return
    assert torch.equal(run.worker.tower.weight, run.tower), "it has the rolled-back tower"
