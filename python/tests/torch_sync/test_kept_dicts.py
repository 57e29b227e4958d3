"""A dict means its own tensors, and what `state_dict()` returned is refused."""

import copy
from functools import partial

import pytest
import torch
from torch import nn

from reshard import InvalidArgument
from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_computing import layers, sharded, under_fsdp1
from .traits import Boxed, publish


def offload_and_back(module: nn.Module) -> None:
    for parameter in module.parameters():
        parameter.data = parameter.data.clone()


def filled(value: float) -> nn.Module:
    module = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    module[0].weight.data.fill_(value)
    return module


def snapshot(module: nn.Module) -> dict:
    return dict(copy.deepcopy(module.state_dict()))


def lend_by_data(module: nn.Module, state: dict) -> None:
    for key, parameter in module.named_parameters():
        parameter.data = state[key]


def lend_by_assigning(module: nn.Module, state: dict) -> None:
    module.load_state_dict(state, assign=True)


@pytest.mark.parametrize("lend", [lend_by_data, lend_by_assigning])
@pytest.mark.parametrize("make", [copy.deepcopy, lambda it: it], ids=["deepcopy", "state_dict"])
def test_an_average_that_a_module_had_borrowed_stays_the_callers(store, model, make, lend):
    average, trainer = dict(make(filled(1).state_dict())), filled(5)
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
    state, worker = snapshot(filled(1)), filled(5)
    version, own = publish(store, model, filled(2)), worker.state_dict()
    lend_by_data(worker, state)
    with Subscriber(store, model, state) as subscriber:
        lend_by_data(worker, own)
        subscriber.fetch(version)
    assert (state["0.weight"][0, 0], worker[0].weight[0, 0]) == (2, 5)


def test_a_filtered_dict_of_a_module_with_a_hook_is_published_again(store, model):
    trainer = filled(1)
    trainer.register_state_dict_post_hook(lambda *_: None)
    state = dict(trainer.state_dict())
    state["constant"] = torch.ones(1)
    del state["1.weight"], state["1.bias"]
    with Publisher(store, model, state) as publisher:
        for value in (2, 3):
            trainer[0].weight.data.fill_(value)
            assert store.get(model, "0.weight", publisher.publish().wait())[0, 0] == value


WAYS = [
    pytest.param(lambda it: it, id="module"),
    pytest.param(lambda it: it.state_dict, id="function"),
    pytest.param(lambda it: lambda: it, id="a function that returns it"),
    pytest.param(lambda it: lambda: dict(it.state_dict()), id="a new dict each time"),
]


@pytest.mark.parametrize("given", [*WAYS, lambda it: lambda: it.state_dict()])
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


def published(store, model, publisher: Publisher) -> float:
    return float(store.get(model, "0.weight", publisher.publish().wait())[0, 0])


def refused():
    return pytest.raises(InvalidArgument, match=r"state_dict\(\) returned.*pass the module itself")


@pytest.mark.parametrize("handle", [Publisher, Subscriber])
@pytest.mark.parametrize(
    "given",
    [
        nn.Module.state_dict,
        lambda it: it.state_dict(keep_vars=True),
        lambda it: it.state_dict(destination=filled(7).state_dict(), prefix="critic."),
        lambda it: torch.compile(it).state_dict(),
    ],
)
def test_what_state_dict_returned_is_refused(store, model, handle, given):
    with refused() as caught:
        handle(store, model, given(filled(1)))
    assert "dict(state" not in str(caught.value)


def test_a_target_function_that_returns_a_state_dict_is_refused_in_any_call(store, model):
    worker, functions = filled(0), [lambda it: it]
    version = publish(store, model, filled(1))
    with Subscriber(store, model, lambda: functions[-1](worker)) as subscriber, subscriber.stage() as staged:
        functions.append(nn.Module.state_dict)
        for call in (staged.apply, partial(subscriber.fetch, version)):
            with refused():
                call()
    with refused():
        Subscriber(store, model, lambda: worker.state_dict())
    assert worker[0].weight[0, 0] == 0


def test_a_dict_is_filled_and_published_alone_once_its_module_has_moved(store, model):
    state = dict((module := filled(0)).state_dict())
    with Subscriber(store, model, state) as subscriber, Publisher(store, f"{model}-2", state) as publisher:
        offload_and_back(module)
        subscriber.fetch(publish(store, model, filled(2)))
        assert (published(store, f"{model}-2", publisher), module[0].weight[0, 0]) == (2, 0)


def take_turns_with_two_dicts(store, model: str, make, lend) -> None:
    worker = make(0)
    states = [snapshot(worker) for _ in range(2)]
    lend(worker, states[0])
    with Subscriber(store, model, states[0]) as even, Subscriber(store, model, states[1]) as odd:
        for step in range(1, 13):
            (even, odd)[step % 2].fetch(publish(store, model, trainer := make(step)))
            lend(worker, states[step % 2])
            assert torch.equal(worker[0].weight, trainer[0].weight)


@pytest.mark.parametrize("lend", [lend_by_assigning, lend_by_data])
def test_a_worker_in_inference_mode_takes_turns_with_two_dicts(store, model, lend):
    with torch.inference_mode():
        take_turns_with_two_dicts(store, model, filled, lend)


def test_so_does_a_worker_that_swaps_what_it_is_assigned(store, model, monkeypatch):
    monkeypatch.setattr(torch.__future__, "_swap_module_params_on_conversion", True)
    take_turns_with_two_dicts(store, model, filled, lend_by_assigning)


def take_turns_under_fsdp2(store, model: str) -> None:
    take_turns_with_two_dicts(store, model, lambda seed: sharded(layers(seed)), lend_by_assigning)


def test_so_does_a_worker_under_fsdp2(ranks, model):
    ranks.run(take_turns_under_fsdp2, model)


def swap_weights(one: nn.Module, other: nn.Module) -> None:
    for ours, theirs in zip(*(it.state_dict(keep_vars=True).values() for it in (one, other)), strict=True):
        ours.data, theirs.data = theirs.data, ours.data


def test_an_average_is_published_while_it_is_swapped_with_its_model(store, model):
    trainer, average = filled(5), filled(1)
    trainer[1].running_mean.add_(1)
    with Publisher(store, model, dict(average.state_dict())) as publisher:
        for value in (2, 3):
            average[0].weight.data.fill_(value)
            swap_weights(trainer, average)
            assert published(store, model, publisher) == value
            swap_weights(trainer, average)


def replace_parameters(trainer: nn.Module) -> None:
    trainer.load_state_dict(filled(2).state_dict(), assign=True)


def swap_parameters(trainer: nn.Module) -> None:
    torch.utils.swap_tensors(trainer[0].weight, filled(2)[0].weight)


def move_into_a_flat_buffer(trainer: nn.Module) -> None:
    nn.utils.vector_to_parameters(torch.full((28,), 2.0), trainer.parameters())


@pytest.mark.parametrize("given", WAYS)
@pytest.mark.parametrize(
    "change",
    [replace_parameters, swap_parameters, move_into_a_flat_buffer, lambda it: swap_weights(it, filled(2))],
)
def test_a_trainer_whose_tensors_are_replaced_publishes_the_new_ones(store, model, given, change):
    with Publisher(store, model, given(trainer := filled(1))) as publisher:
        assert published(store, model, publisher) == 1
        change(trainer)
        trainer[1].running_mean = trainer[1].running_mean + 1
        assert published(store, model, publisher) == 2
    assert store.get(model, "1.running_mean")[0] == 1


def train_under_fsdp1(store, model: str) -> tuple[float, float]:
    """A weight as it was published, before and after a step that adds 1."""
    trainer, seen = under_fsdp1(layers(0)), []
    with refused():
        Publisher(store, model, trainer.state_dict())
    with Publisher(store, model, trainer) as publisher:
        for step in (1, 2):
            seen.append(float(store.get(model, "0.weight", publisher.publish(step=step).wait())[0, 0]))
            for parameter in trainer.parameters():
                parameter.data.add_(1)
    return seen[0], seen[1]


def test_a_trainer_under_fsdp1_publishes_its_new_weights(ranks, model):
    before, after = ranks.run(train_under_fsdp1, model)[0]
    assert after == pytest.approx(before + 1)


def hooked(module: nn.Module) -> nn.Module:
    module[1].register_load_state_dict_pre_hook(lambda *_: None)
    return module


@pytest.mark.parametrize(
    "given",
    [lambda it: it, hooked, lambda it: {name: Boxed(own.detach()) for name, own in it.named_parameters()}],
    ids=["in place", "hooked", "wrapped"],
)
def test_a_target_that_is_one_file_mapped_twice_is_refused(store, model, tmp_path, given):
    def on_one_file(*halves: int) -> nn.Module:
        module = nn.Sequential(*(nn.Linear(8, 8, bias=False) for _ in halves))
        for layer, half in zip(module, halves, strict=True):
            mapping = torch.from_file(str(tmp_path / "weights"), True, 128)
            layer.weight = nn.Parameter(mapping.view(2, 8, 8)[half])
        return module

    publish(store, model, {"0.weight": torch.full((8, 8), 3.0), "1.weight": torch.full((8, 8), 4.0)})
    with pytest.raises(InvalidArgument, match="mapped twice"):
        Subscriber(store, model, given(twice := on_one_file(0, 0))).fetch()
    assert not twice[0].weight.any()
    Subscriber(store, model, given(apart := on_one_file(0, 1))).fetch()
    assert [it.weight[0, 0] for it in apart] == [3, 4]


def test_a_tensor_from_dlpack_is_published_after_a_lazy_clone_of_its_original(store, model):
    original = torch.ones(64)
    with Publisher(store, model, {"w": torch.from_dlpack(original)}) as publisher:
        publisher.publish().wait()
        _alive = torch._lazy_clone(original)
        assert store.get(model, "w", publisher.publish().wait())[0] == 1
        original.add_(1)
        with pytest.raises(InvalidArgument, match="freed or resized"):
            publisher.publish()


def test_a_fetch_never_writes_to_a_lazy_clone(store, model):
    original, version = torch.ones(64), publish(store, model, {"w": torch.zeros(64)})
    with Subscriber(store, model, {"w": torch.from_dlpack(original)}) as subscriber:
        clone = torch._lazy_clone(original)
        with pytest.raises(InvalidArgument, match="freed or resized"):
            subscriber.fetch(version)
    assert clone.all()


@pytest.mark.parametrize(
    ("given", "value"),
    [(snapshot, 1), (lambda it: dict(it.named_parameters()), 2)],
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
