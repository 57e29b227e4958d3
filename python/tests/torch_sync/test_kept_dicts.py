"""A dict stands for its own tensors, whatever becomes of a module that shares them."""

import copy

import pytest
import torch
from known import known_bug
from torch import nn

from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_computing import layers, under_fsdp1
from .traits import publish


def offload_and_back(module: nn.Module) -> None:
    for parameter in module.parameters():
        parameter.data = parameter.data.clone()


def filled(value: float) -> nn.Module:
    module = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    module[0].weight.data.fill_(value)
    return module


def lend_by_data(module: nn.Module, state: dict) -> None:
    for key, parameter in module.named_parameters():
        parameter.data = state[key]


def lend_by_assigning(module: nn.Module, state: dict) -> None:
    module.load_state_dict(state, assign=True)


@pytest.mark.parametrize("lend", [lend_by_data, lend_by_assigning])
@pytest.mark.parametrize("make", [copy.deepcopy, lambda it: it], ids=["deepcopy", "state_dict"])
def test_an_average_that_a_module_had_borrowed_stays_the_callers(store, model, make, lend):
    average, trainer = make(filled(1).state_dict()), filled(5)
    entries, own = dict(average), trainer.state_dict()
    lend(trainer, average)
    with Publisher(store, model, average) as publisher:
        lend(trainer, own)
        for expected in (1, 3, 4):
            assert store.get(model, "0.weight", publisher.publish().wait())[0, 0] == expected
            average["0.weight"].lerp_(trainer[0].weight.data, 0.5)
    assert all(average[key] is it for key, it in entries.items())
    assert trainer[0].weight[0, 0] == 5


def test_a_target_that_a_module_had_borrowed_is_filled_alone(store, model):
    state, worker = copy.deepcopy(filled(1).state_dict()), filled(5)
    version, own = publish(store, model, filled(2)), worker.state_dict()
    lend_by_data(worker, state)
    with Subscriber(store, model, state) as subscriber:
        lend_by_data(worker, own)
        subscriber.fetch(version)
    assert (state["0.weight"][0, 0], worker[0].weight[0, 0]) == (2, 5)


def test_a_filtered_dict_of_a_module_with_a_hook_is_published_again(store, model):
    trainer = filled(1)
    trainer.register_state_dict_post_hook(lambda *_: None)
    state = trainer.state_dict()
    state["constant"] = torch.ones(1)
    del state["1.weight"], state["1.bias"]
    with Publisher(store, model, state) as publisher:
        for value in (2, 3):
            trainer[0].weight.data.fill_(value)
            assert store.get(model, "0.weight", publisher.publish().wait())[0, 0] == value


OUTLIVES = known_bug("state-dict-outlives-its-module", certain=True)
WAYS = [
    pytest.param(lambda it: it, id="module"),
    pytest.param(lambda it: it.state_dict, id="function"),
    pytest.param(nn.Module.state_dict, id="state_dict", marks=OUTLIVES),
]


@pytest.mark.parametrize("given", WAYS)
def test_an_offloaded_trainer_publishes_its_new_weights(store, model, given):
    trainer = filled(1)
    with Publisher(store, model, given(trainer)) as publisher:
        publisher.publish().wait()
        offload_and_back(trainer)
        trainer[0].weight.data.fill_(2)
        assert store.get(model, "0.weight", publisher.publish().wait())[0, 0] == 2


@pytest.mark.parametrize("given", WAYS)
def test_an_offloaded_worker_gets_the_new_weights(store, model, given):
    worker = layers(0)
    with Subscriber(store, model, given(worker)) as subscriber:
        for seed in (1, 2):
            subscriber.fetch(publish(store, model, layers(seed)))
            assert same_bits(worker[0].weight, layers(seed)[0].weight)
            offload_and_back(worker)


def train_under_fsdp1(store, model: str, as_dict: bool) -> tuple[float, float]:
    """A weight as it was published, before and after a step that adds 1."""
    trainer, seen = under_fsdp1(layers(0)), []
    with Publisher(store, model, trainer.state_dict() if as_dict else trainer) as publisher:
        for step in (1, 2):
            seen.append(float(store.get(model, "0.weight", publisher.publish(step=step).wait())[0, 0]))
            for parameter in trainer.parameters():
                parameter.data.add_(1)
    return seen[0], seen[1]


@pytest.mark.parametrize("as_dict", [False, pytest.param(True, marks=OUTLIVES)])
def test_a_trainer_under_fsdp1_publishes_its_new_weights(ranks, model, as_dict):
    before, after = ranks.run(train_under_fsdp1, model, as_dict)[0]
    assert after == pytest.approx(before + 1)


FALSELY_REFUSED = known_bug("shared-memory-targets-falsely-refused", certain=True)


class WithLoadCode(nn.Linear):
    def _load_from_state_dict(self, *arguments):
        super()._load_from_state_dict(*arguments)


def in_one_flat_buffer(actor: nn.Module) -> nn.Module:
    critic = copy.deepcopy(actor)
    nn.utils.vector_to_parameters(torch.zeros(40), [*actor.parameters(), *critic.parameters()])
    return critic


@pytest.mark.parametrize(
    "relative",
    [
        pytest.param(copy.deepcopy, id="copy"),
        pytest.param(in_one_flat_buffer, id="flat", marks=FALSELY_REFUSED),
        pytest.param(lambda it: it[:], id="slice", marks=FALSELY_REFUSED),
    ],
)
def test_a_dict_is_filled_beside_a_relative_of_its_module(store, model, relative):
    trainer, actor = (nn.Sequential(WithLoadCode(4, 4)) for _ in range(2))
    version, _alive = publish(store, model, trainer), relative(actor)
    with Subscriber(store, model, actor.state_dict()) as subscriber:
        subscriber.fetch(version)
    assert same_bits(actor[0].weight, trainer[0].weight)


@known_bug("shared-memory-targets-falsely-refused")
def test_a_tensor_from_dlpack_is_published_after_a_lazy_clone_of_its_original(store, model):
    original = torch.ones(64)
    with Publisher(store, model, {"w": torch.from_dlpack(original)}) as publisher:
        publisher.publish().wait()
        _alive = torch._lazy_clone(original)
        assert store.get(model, "w", publisher.publish().wait())[0] == 1


@pytest.mark.parametrize(
    ("given", "value"),
    [(lambda it: copy.deepcopy(it.state_dict()), 1), (lambda it: it.state_dict(keep_vars=True), 2)],
    ids=["a snapshot stays one", "parameters are followed"],
)
def test_a_dict_whose_module_is_offloaded_and_trained(store, model, given, value):
    trainer = filled(1)
    with Publisher(store, model, given(trainer)) as publisher:
        publisher.publish().wait()
        offload_and_back(trainer)
        trainer[0].weight.data.fill_(2)
        publisher.publish().wait()
    assert (store.get(model, "0.weight") == value).all()
