"""A dict stands for its own tensors, whatever becomes of a module that shares them."""

import contextlib
import copy
import gc
import weakref
from collections import OrderedDict

import pytest
import torch
import torch.distributed as dist
from known import known_bug
from torch import nn

from reshard import Conflict, InvalidArgument
from reshard.torch import Publisher, Subscriber

from .ranks import same_bits
from .test_computing import X, layers, sharded, under_fsdp1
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
    pytest.param(lambda it: lambda: it.state_dict(), id="a new dict each time"),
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


def parted(*others: type[Exception]):
    return pytest.raises(
        (InvalidArgument, *others), match=r"other memory since state_dict.*pass the module itself"
    )


def published(store, model, publisher: Publisher) -> float:
    return float(store.get(model, "0.weight", publisher.publish().wait())[0, 0])


def with_a_second_module(module: nn.Module) -> dict:
    critic = vars(module)["critic"] = filled(7)
    return critic.state_dict(destination=module.state_dict(), prefix="critic.")


def behind_a_function(module: nn.Module):
    state = module.state_dict()
    return lambda: state


KEPT = [nn.Module.state_dict, with_a_second_module, behind_a_function]


@pytest.mark.parametrize("inference", [False, True])
@pytest.mark.parametrize("given", KEPT)
def test_a_source_that_has_parted_is_refused_once_its_values_are_old(store, model, given, inference):
    with torch.inference_mode(inference):
        source = given(trainer := filled(1))
        with Publisher(store, model, source) as publisher:
            offload_and_back(trainer)
            assert published(store, model, publisher) == 1
            trainer[0].weight.data.fill_(2)
            with parted():
                publisher.publish()
        with Publisher(store, model, source) as publisher, parted():
            publisher.publish()
        with Publisher(store, model, dict(source() if callable(source) else source)) as publisher:
            assert published(store, model, publisher) == 1


def replace_a_buffer(module: nn.Module) -> None:
    module[1].running_mean = module[1].running_mean + 1


def leave_a_stand_in(module: nn.Module) -> None:
    module[0].weight.data = torch.empty(0)


@pytest.mark.parametrize("move", [offload_and_back, nn.Module.double, replace_a_buffer, leave_a_stand_in])
@pytest.mark.parametrize("given", KEPT)
def test_a_target_that_has_parted_is_refused_and_left_alone(store, model, given, move):
    worker = filled(0)
    first, second = (publish(store, model, given(filled(it))) for it in (1, 2))
    own = worker[0].weight.detach()
    with Subscriber(store, model, given(worker)) as subscriber:
        subscriber.fetch(first)
        move(worker)
        with parted():
            subscriber.fetch(second)
        with subscriber.stage(second) as staged, parted():
            staged.apply()
        assert (subscriber.version, own[0, 0]) == (first, 1)


def test_so_is_the_dict_of_a_module_that_was_made_in_inference_mode(store, model):
    with torch.inference_mode():
        worker = filled(0)
    with Subscriber(store, model, _kept := worker.state_dict()) as subscriber:
        with torch.inference_mode():
            offload_and_back(worker)
        with parted():
            subscriber.fetch(publish(store, model, filled(1)))


def test_a_target_is_filled_once_its_module_has_the_memory_back(store, model):
    worker, version = filled(0), publish(store, model, filled(2))
    state = worker.state_dict()
    with Subscriber(store, model, state) as subscriber:
        offload_and_back(worker)
        with subscriber.stage(version) as staged:
            lend_by_data(worker, state)
            staged.apply()
    assert worker[0].weight[0, 0] == 2


def test_a_source_with_keep_vars_is_refused_once_its_buffers_are_old(store, model):
    trainer = filled(1)
    with Publisher(store, model, trainer.state_dict(keep_vars=True)) as publisher:
        trainer.double().float()[0].weight.data.fill_(2)
        assert published(store, model, publisher) == 2
        trainer[1].running_mean.add_(1)
        with parted():
            publisher.publish()


def with_bare_buffers(value: float) -> nn.Module:
    return nn.Sequential(filled(value)[0], nn.BatchNorm1d(4, affine=False), nn.Linear(4, 4))


def test_so_is_one_whose_old_buffers_are_of_a_module_without_parameters(store, model):
    trainer = with_bare_buffers(1)
    with Publisher(store, model, trainer.state_dict(keep_vars=True)) as publisher:
        trainer.double().float()[0].weight.data.fill_(2)
        assert published(store, model, publisher) == 2
        trainer[1].running_mean.add_(1)
        with parted():
            publisher.publish()


@pytest.mark.parametrize("keep_vars", [False, True])
@pytest.mark.parametrize("frozen", [(), ("2.weight", "2.bias")])
def test_such_buffers_stay_the_callers_if_they_were_borrowed(store, model, frozen, keep_vars):
    average = copy.deepcopy(with_bare_buffers(1).state_dict(keep_vars=keep_vars))
    trainer = with_bare_buffers(5)
    trainer[1].running_mean.add_(1)
    own = trainer.state_dict(keep_vars=keep_vars)
    average.update({key: own[key] for key in frozen})
    lend_by_assigning(trainer, average)
    with Publisher(store, model, average) as publisher:
        lend_by_assigning(trainer, own)
        assert published(store, model, publisher) == 1


def test_a_replica_may_replace_such_buffers_while_their_module_keeps_them(store, model):
    state, replica = (_trainer := with_bare_buffers(1)).state_dict(keep_vars=True), with_bare_buffers(5)
    lend_by_assigning(replica, state)
    with Publisher(store, model, state) as publisher:
        replica[1].running_mean = replica[1].running_mean + 1
        assert published(store, model, publisher) == 1


def test_a_target_with_keep_vars_and_constant_buffers_is_filled_after_a_move(store, model):
    worker = filled(0)
    with Subscriber(store, model, _kept := worker.state_dict(keep_vars=True)) as subscriber:
        worker.double().float()
        subscriber.fetch(publish(store, model, filled(2)))
    assert worker[0].weight[0, 0] == 2


def test_a_kept_dict_keeps_no_tensor_of_a_module_that_is_gone(store, model):
    trainer = filled(1)
    with Publisher(store, model, trainer.state_dict()) as publisher:
        buffer = weakref.ref(trainer[1].running_mean)
        del trainer
        gc.collect()
        assert buffer() is None and published(store, model, publisher) == 1


def test_a_borrowed_copy_of_a_dict_with_keep_vars_stays_the_callers(store, model):
    average, trainer = copy.deepcopy(filled(1).state_dict(keep_vars=True)), filled(5)
    trainer[1].running_mean.add_(1)
    own = trainer.state_dict()
    lend_by_assigning(trainer, average)
    with Publisher(store, model, average) as publisher:
        lend_by_assigning(trainer, own)
        assert published(store, model, publisher) == 1


def test_an_entry_that_has_parted_matters_only_to_a_version_that_fills_it(store, model):
    worker = filled(0)
    parameters, whole = (publish(store, model, it) for it in (dict(filled(1).named_parameters()), filled(2)))
    with Subscriber(store, model, _kept := worker.state_dict(), strict=False) as subscriber:
        replace_a_buffer(worker)
        subscriber.fetch(parameters)
        with subscriber.stage(parameters) as staged:
            staged.apply()
        with parted():
            subscriber.fetch(whole)
    assert worker[0].weight[0, 0] == 1


def take_turns_with_two_dicts(store, model: str, make, lend) -> None:
    worker = make(0)
    states = [copy.deepcopy(worker.state_dict()) for _ in range(2)]
    lend(worker, states[0])
    with Subscriber(store, model, states[0]) as even, Subscriber(store, model, states[1]) as odd:
        for step in range(1, 13):
            (even, odd)[step % 2].fetch(publish(store, model, trainer := make(step)))
            lend(worker, states[step % 2])
            assert torch.equal(worker[0].weight, trainer[0].weight)


REFUSES = known_bug("parting-refuses-correct-dicts", certain=True)


@pytest.mark.parametrize("lend", [lend_by_assigning, pytest.param(lend_by_data, marks=REFUSES)])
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


def replace_before_the_first_fetch(store, model: str) -> None:
    version, worker = publish(store, model, sharded(layers(1))), sharded(layers(0))
    with Subscriber(store, model, worker.state_dict(), group=dist.group.WORLD) as subscriber:
        lend_by_assigning(worker, sharded(layers(2)).state_dict())
        gc.collect()
        with pytest.raises(InvalidArgument, match="nothing else keeps"):
            subscriber.fetch(version)


def test_noting_where_a_dict_came_from_hides_no_orphans(store, model, ranks):
    ranks.run(replace_before_the_first_fetch, f"{model}-sharded")
    version, worker = publish(store, model, filled(1)), filled(0)
    with Subscriber(store, model, worker.state_dict(keep_vars=True)) as subscriber:
        replace_a_buffer(worker)
        with pytest.raises(InvalidArgument, match="nothing else keeps"):
            subscriber.fetch(version)


def swap_weights(one: nn.Module, other: nn.Module) -> None:
    for ours, theirs in zip(*(it.state_dict(keep_vars=True).values() for it in (one, other)), strict=True):
        ours.data, theirs.data = theirs.data, ours.data


def test_an_average_is_published_while_it_is_swapped_with_its_model(store, model):
    trainer, average = filled(5), filled(1)
    trainer[1].running_mean.add_(1)
    with Publisher(store, model, average.state_dict()) as publisher:
        for value in (2, 3):
            average[0].weight.data.fill_(value)
            swap_weights(trainer, average)
            assert published(store, model, publisher) == value
            swap_weights(trainer, average)
        offload_and_back(average)
        average[0].weight.data.fill_(4)
        with parted():
            publisher.publish()


def test_a_module_that_shared_the_memory_all_along_hides_no_move(store, model):
    state, worker = (trainer := filled(1)).state_dict(), filled(0)
    lend_by_data(worker, state)
    with Publisher(store, model, state) as publisher:
        offload_and_back(trainer)
        trainer[0].weight.data.fill_(2)
        with parted():
            publisher.publish()


def use_the_name_of_a_table(module: nn.Module) -> None:
    vars(module)["_buffers"] = []


@torch.inference_mode()
def keep_a_batched_tensor(module: nn.Module) -> None:
    torch.vmap(lambda it: module.register_buffer("last", it) or it)(torch.ones(2, 2))


@pytest.mark.parametrize("spoil", [use_the_name_of_a_table, keep_a_batched_tensor])
def test_an_odd_module_elsewhere_in_the_process_is_passed_over(store, model, spoil):
    spoil(_unrelated := nn.Identity())
    trainer, worker = nn.Linear(4, 4), nn.Linear(4, 4)
    with Subscriber(store, model, worker.state_dict()) as subscriber:
        subscriber.fetch(publish(store, model, trainer.state_dict()))
    assert same_bits(worker.weight, trainer.weight)


def copy_into(state: dict, new: dict) -> None:
    for key, tensor in new.items():
        state[key].copy_(tensor)


@pytest.mark.parametrize("refresh", [OrderedDict.update, copy_into])
def test_a_source_is_published_for_as_long_as_its_caller_refreshes_it(store, model, refresh):
    state = (trainer := filled(1)).state_dict()
    with Publisher(store, model, state) as publisher:
        for value in (2, 3):
            offload_and_back(trainer)
            trainer[0].weight.data.fill_(value)
            refresh(state, trainer.state_dict())
            assert published(store, model, publisher) == value
        offload_and_back(trainer)
        refresh(state, trainer.state_dict())
        offload_and_back(trainer)
        trainer[0].weight.data.fill_(4)
        with parted():
            publisher.publish()


def test_a_dict_whose_entries_were_cloned_or_whose_module_is_gone_is_a_snapshot(store, model):
    trainer = filled(1)
    cloned, orphan = trainer.state_dict(), trainer.state_dict()
    with Publisher(store, model, cloned) as first, Publisher(store, f"{model}-2", orphan) as second:
        cloned.update({key: it.clone() for key, it in cloned.items()})
        offload_and_back(trainer)
        trainer[0].weight.data.fill_(2)
        assert published(store, model, first) == 1
        vars(trainer)["cycle"] = trainer
        del trainer
        assert published(store, f"{model}-2", second) == 1


@torch.no_grad()
def keep_dicts_under_fsdp2(store, model: str) -> None:
    trainer, worker = sharded(layers(1)), sharded(layers(0))
    with (
        Publisher(store, model, trainer.state_dict()) as publisher,
        Subscriber(store, model, worker.state_dict(), group=dist.group.WORLD) as subscriber,
    ):
        for step in (1, 2):
            subscriber.fetch(publisher.publish(step=step).wait())
            assert same_bits(worker(X), trainer(X))
        for module in (trainer, worker):
            module.reshard()
            module.bfloat16()
        with parted():
            subscriber.fetch()
        # A rank whose shards are empty hears of it from the others.
        with parted(Conflict):
            publisher.publish(step=3).wait()


def test_dicts_under_fsdp2_outlast_forward_passes_but_not_a_move(ranks, model):
    ranks.run(keep_dicts_under_fsdp2, model)


@OUTLIVES
def test_a_trainer_whose_parameters_are_replaced_publishes_no_old_weights(store, model):
    trainer = filled(1)
    with Publisher(store, model, trainer.state_dict()) as publisher, contextlib.suppress(InvalidArgument):
        trainer.load_state_dict(
            filled(2).state_dict(keep_vars=True) | dict(trainer.named_buffers()), assign=True
        )
        assert published(store, model, publisher) == 2


@known_bug("parting-misses-swapped-parameters", certain=True)
def test_a_trainer_whose_parameters_are_swapped_publishes_no_old_weights(store, model, monkeypatch):
    monkeypatch.setattr(torch.__future__, "_swap_module_params_on_conversion", True)
    trainer = filled(1)[:1]
    with Publisher(store, model, trainer.state_dict()) as publisher, contextlib.suppress(InvalidArgument):
        trainer.double().float()[0].weight.data.fill_(2)
        assert published(store, model, publisher) == 2


@OUTLIVES
def test_a_trainer_that_moves_within_a_flat_buffer_publishes_no_old_weights(store, model):
    trainer, flat = filled(1)[:1], torch.ones(40)
    nn.utils.vector_to_parameters(flat[:20], trainer.parameters())
    with Publisher(store, model, trainer.state_dict()) as publisher, contextlib.suppress(InvalidArgument):
        nn.utils.vector_to_parameters(flat[20:].fill_(2), trainer.parameters())
        assert published(store, model, publisher) == 2


@OUTLIVES
def test_a_trainer_that_swaps_with_another_module_publishes_no_old_weights(store, model):
    trainer, other = filled(1), filled(2)
    with Publisher(store, model, trainer.state_dict()) as publisher, contextlib.suppress(InvalidArgument):
        swap_weights(trainer, other)
        assert published(store, model, publisher) == 2


@OUTLIVES
def test_a_target_with_keep_vars_leaves_no_old_buffers(store, model):
    trainer, worker = filled(1), filled(0)
    trainer[1].running_mean.add_(1)
    state = worker.state_dict(keep_vars=True)
    with Subscriber(store, model, state) as subscriber, contextlib.suppress(InvalidArgument):
        worker.double().float()
        subscriber.fetch(publish(store, model, trainer))
        assert worker[1].running_mean[0] == 1


@OUTLIVES
def test_a_source_with_keep_vars_and_no_parameter_publishes_no_old_buffers(store, model):
    trainer = nn.BatchNorm1d(4, affine=False)
    state = trainer.state_dict(keep_vars=True)
    with Publisher(store, model, state) as publisher, contextlib.suppress(InvalidArgument):
        trainer.running_mean = trainer.running_mean + 1
        assert store.get(model, "running_mean", publisher.publish().wait())[0] == 1


@OUTLIVES
def test_a_dict_that_parted_before_it_was_passed_publishes_no_old_weights(store, model):
    state = (trainer := filled(1)).state_dict()
    offload_and_back(trainer)
    with Publisher(store, model, state) as publisher, contextlib.suppress(InvalidArgument):
        trainer[0].weight.data.fill_(2)
        assert published(store, model, publisher) == 2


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


class WithLoadCode(nn.Linear):
    loads = 0

    def _load_from_state_dict(self, *arguments):
        self.loads += 1
        super()._load_from_state_dict(*arguments)


def in_one_flat_buffer(actor: nn.Module) -> nn.Module:
    critic = copy.deepcopy(actor)
    nn.utils.vector_to_parameters(torch.zeros(40), [*actor.parameters(), *critic.parameters()])
    return critic


@pytest.mark.parametrize(
    "relative",
    [
        pytest.param(copy.deepcopy, id="copy"),
        pytest.param(in_one_flat_buffer, id="flat"),
        pytest.param(lambda it: it[:], id="slice"),
    ],
)
def test_a_dict_is_filled_beside_a_relative_of_its_module(store, model, relative):
    trainer, actor = (nn.Sequential(WithLoadCode(4, 4)) for _ in range(2))
    version, other = publish(store, model, trainer), relative(actor)
    with Subscriber(store, model, actor.state_dict()) as subscriber:
        subscriber.fetch(version)
    assert same_bits(actor[0].weight, trainer[0].weight)
    assert actor[0].loads == 1 and (other[0] is actor[0] or other[0].loads == 0)


@pytest.mark.parametrize("change", [list.clear, lambda it: it[0].pop(1)], ids=["freed", "shortened"])
@pytest.mark.parametrize("which", [0, 1])
def test_load_code_still_runs_once_one_of_two_equal_containers_has_changed(store, model, which, change):
    containers = [nn.Sequential(nn.Linear(4, 4), layer := WithLoadCode(4, 4))]
    containers.append(containers[0][:])
    version = publish(store, model, copy.deepcopy(containers[0]))
    # The search meets the two in the collector's order, which must be the same for each `which`.
    gc.collect()
    with Subscriber(store, model, containers[0].state_dict()) as subscriber:
        subscriber.fetch(version)
        change(_other := [containers.pop(which)])
        gc.collect()
        subscriber.fetch(version)
    assert layer.loads == 2


def test_load_code_still_runs_in_a_container_that_is_newer_than_the_subscriber(store, model):
    worker = nn.Sequential(WithLoadCode(4, 4))
    with Subscriber(store, model, worker.state_dict()) as subscriber:
        worker = worker[:]
        gc.collect()
        subscriber.fetch(publish(store, model, copy.deepcopy(worker)))
    assert worker[0].loads == 1


@pytest.mark.parametrize("has_heir", [False, True])
def test_replicas_that_borrowed_a_dict_are_no_rivals_once_its_module_is_freed(store, model, has_heir):
    shared = nn.ReLU()
    trainer, template, *replicas = (nn.Sequential(WithLoadCode(4, 4), shared) for _ in range(4))
    with Subscriber(store, model, state := template.state_dict()) as subscriber:
        for replica in replicas:
            lend_by_assigning(replica, state)
        template = template[:] if has_heir else None
        gc.collect()
        for _ in range(2):
            subscriber.fetch(publish(store, model, trainer))
    assert all(same_bits(it[0].weight, trainer[0].weight) and it[0].loads == 1 for it in replicas)
    assert template is None or template[0].loads == 2


def test_a_slice_is_a_rival_of_a_module_that_has_a_hook_of_its_own(store, model):
    actor = filled(1)
    actor.register_load_state_dict_post_hook(lambda *_: None)
    _alive = actor[:]
    with pytest.raises(InvalidArgument, match="several modules"):
        Subscriber(store, model, actor.state_dict())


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
