"""After a fetch the model computes with the new weights, however it was given and whatever it was doing."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import (
    FullStateDictConfig,
    FullyShardedDataParallel,
    MixedPrecision,
    StateDictType,
    fully_shard,
)

import reshard
from reshard.torch import Part, Publisher, Subscriber

from . import traits
from .ranks import mesh, same_bits
from .traits import publish

X = torch.linspace(-1, 1, 2 * traits.WIDTH).view(2, -1)


def layers(seed: int, last=traits.linear) -> nn.Sequential:
    torch.manual_seed(seed)
    return nn.Sequential(traits.linear(), last())


def sharded(module: nn.Sequential, **options) -> nn.Sequential:
    """The last layer belongs to the root, which stays gathered after a forward pass."""
    fully_shard(module[0], mesh=mesh((8,)), **options)
    return fully_shard(module, mesh=mesh((8,)))


@pytest.fixture
def two_versions(store, model) -> None:
    for seed in (1, 2):
        publish(store, model, layers(seed))


def replace_locals(worker: nn.Module) -> None:
    for parameter in worker.parameters():
        parameter._local_tensor = parameter._local_tensor.clone()


CHANGES = {
    "to_empty": lambda worker: worker[1].to_empty(device="meta").to_empty(device="cpu"),
    "cast": lambda worker: worker[1].to(torch.float64).to(torch.float32),
    "local tensors": replace_locals,
}


@torch.no_grad()
def fetch_after_a_change(store, model: str, change: str) -> None:
    worker = sharded(layers(0))
    with Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber:
        for version in (1, 2, 1):
            subscriber.fetch(version)
            assert same_bits(worker(X), layers(version)(X))
            worker.reshard()
            CHANGES[change](worker)


@pytest.mark.parametrize("change", CHANGES)
def test_fsdp2_gathers_from_the_tensors_that_were_filled(ranks, model, two_versions, change):
    ranks.run(fetch_after_a_change, model, change)


TARGETS = {
    "state dict": lambda worker: dict(worker.state_dict()),
    "parameters": lambda worker: dict(worker.named_parameters()),
    "function": lambda worker: lambda: {name: it.detach() for name, it in worker.named_parameters()},
}


@torch.no_grad()
def fetch_while_gathered(store, model: str, target: str) -> None:
    worker = sharded(layers(0), reshard_after_forward=2)
    worker(X)
    with Subscriber(store, model, TARGETS[target](worker), group=dist.group.WORLD) as subscriber:
        for version in (1, 2):
            worker(X)
            subscriber.fetch(version)
            assert same_bits(worker(X), layers(version)(X))
            for part in (worker, worker[0]):
                part.reshard()
            assert same_bits(worker(X), layers(version)(X))
    with pytest.raises(reshard.InvalidArgument, match="FSDP2 has gathered"):
        Subscriber(store, model, {"1.bias": Part(worker[1].bias[:2], (0,), (traits.WIDTH,))})


@pytest.mark.parametrize("target", TARGETS)
def test_a_dict_of_a_gathered_fsdp2_module_reaches_its_shards(ranks, model, two_versions, target):
    ranks.run(fetch_while_gathered, model, target)


@torch.no_grad()
def stage_inside_a_forward_pass(store, model: str, is_hooked: bool) -> None:
    worker, staged = sharded(layers(1)), []
    if is_hooked:
        worker.register_load_state_dict_post_hook(lambda *_: None)
    with Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber:
        # This is where another thread's call would find the module.
        hook = worker[1].register_forward_pre_hook(lambda *_: staged.append(subscriber.stage(2)))
        assert same_bits(worker(X), layers(1)(X))
        hook.remove()
        staged[0].apply()
        assert same_bits(worker(X), layers(2)(X))


@pytest.mark.parametrize("is_hooked", [False, True])
def test_staging_leaves_a_running_fsdp2_module_alone(ranks, model, two_versions, is_hooked):
    ranks.run(stage_inside_a_forward_pass, model, is_hooked)


def show_halves(_module, state, prefix, _metadata) -> None:
    state[prefix + "gate"], state[prefix + "up"] = state.pop(prefix + "weight").chunk(2)


def fetch_into_copies_of_shards(store, model: str) -> None:
    worker = fully_shard(nn.Linear(4, 16, bias=False), mesh=mesh((8,)))
    worker.register_state_dict_post_hook(show_halves)
    with pytest.raises(reshard.InvalidArgument, match=r"'gate'.*copy.*pass the module"):
        Subscriber(store, model, lambda: dict(worker.state_dict()), group=dist.group.WORLD).fetch()


def test_dtensor_copies_that_nothing_keeps_are_refused(ranks, store, model):
    publish(store, model, {"gate": torch.ones(8, 4), "up": torch.ones(8, 4)})
    ranks.run(fetch_into_copies_of_shards, model)


@pytest.mark.parametrize("copy", [nn.Parameter, traits.Boxed])
def test_copies_of_other_classes_are_refused_too(store, model, copy):
    worker = traits.linear()
    worker.register_state_dict_post_hook(lambda _, state, *__: state.update(bias=copy(state["bias"].clone())))
    publish(store, model, traits.linear())
    with pytest.raises(reshard.InvalidArgument, match=r"'bias'.*copy.*pass the module"):
        Subscriber(store, model, lambda: dict(worker.state_dict())).fetch()


def without_the_first_layer(worker: nn.Module) -> dict:
    state = dict(worker.state_dict())
    del state["0.weight"], state["0.bias"]
    return state


@pytest.mark.parametrize("layer", [traits.Derived, traits.Halved])
@pytest.mark.parametrize("target", [lambda it: it.state_dict, lambda it: lambda: it])
def test_a_function_as_the_target_runs_its_modules_load_hooks(store, model, layer, target):
    worker, control, bystander = (layers(0, layer) for _ in range(3))
    before = bystander(X)
    with Subscriber(store, model, target(worker), strict=False) as subscriber:
        for seed in (1, 2):
            trainer = layers(0, layer)
            trainer[1] = layers(seed, layer)[1]
            control.load_state_dict(trainer.state_dict())
            subscriber.fetch(publish(store, model, trainer))
            assert same_bits(worker(X), control(X)) and same_bits(bystander(X), before)


class Scaled(nn.Linear):
    """Its scale is extra state, so a state dict has a copy of it."""

    def __init__(self, scale: float) -> None:
        super().__init__(traits.WIDTH, traits.WIDTH)
        self.scale = scale

    def get_extra_state(self) -> torch.Tensor:
        return torch.tensor(self.scale)

    def set_extra_state(self, state: torch.Tensor) -> None:
        self.scale = state.item()


@pytest.mark.parametrize("wrap", [lambda it: it, torch.compile])
def test_a_module_is_given_the_filled_copies_of_its_state_dict(store, model, wrap):
    worker, trainer = Scaled(1.0), Scaled(5.0)
    Subscriber(store, model, wrap(worker).state_dict).fetch(publish(store, model, trainer))
    assert worker.scale == 5.0 and same_bits(worker(X), trainer(X))


def test_a_module_that_only_saves_a_copy_is_given_it_too(store, model):
    worker, trainer = layers(0), layers(1)
    worker.register_state_dict_post_hook(lambda _, it, *__: it.update({"0.bias": it["0.bias"].clone()}))
    Subscriber(store, model, worker).fetch(publish(store, model, trainer))
    assert same_bits(worker(X), trainer(X))


def test_a_target_that_is_tied_after_staging_takes_no_two_values(store, model, two_versions):
    worker = layers(0)
    with Subscriber(store, model, worker) as subscriber, subscriber.stage() as staged:
        worker[1].weight = worker[0].weight
        with pytest.raises(reshard.InvalidArgument, match="tied in the target, but differ"):
            staged.apply()
    assert same_bits(worker(X), tied(0)(X))


@pytest.mark.parametrize("layer", [traits.linear, traits.Derived])
def test_a_staged_version_is_not_judged_by_a_later_ones_keys(store, model, layer):
    worker, trainer = layers(0, layer), layers(1, layer)
    publish(store, model, trainer)
    with Subscriber(store, model, worker) as subscriber, subscriber.stage() as staged:
        publish(store, model, {**layers(2, layer).state_dict(), "extra": torch.ones(1)})
        with pytest.raises(reshard.torch.KeyMismatch):
            subscriber.fetch()
        assert staged.apply() == 1 and not subscriber.unexpected_keys
    assert same_bits(worker(X), trainer(X))


def under_fsdp1(module: nn.Module) -> FullyShardedDataParallel:
    return FullyShardedDataParallel(module, device_id=torch.device("cpu"))


@torch.no_grad()
def fetch_with_rank0_only(store, model: str) -> None:
    worker, config = under_fsdp1(layers(0)), FullStateDictConfig(offload_to_cpu=True, rank0_only=True)
    FullyShardedDataParallel.set_state_dict_type(worker, StateDictType.FULL_STATE_DICT, config)
    with Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber:
        for version in (1, 2):
            assert subscriber.fetch(version) == version and same_bits(worker(X), layers(version)(X))
    assert bool(worker.state_dict()) == (dist.get_rank() == 0)


def tied(seed: int) -> nn.Sequential:
    module = layers(seed)
    module[1].weight = module[0].weight
    return module


@torch.no_grad()
def fetch_into_ties(store, model: str) -> None:
    worker = under_fsdp1(tied(0))
    publish(store, f"{model}-tied", tied(1))
    with pytest.raises(reshard.InvalidArgument, match="tied in the target, but differ"):
        Subscriber(store, model, worker, group=dist.group.WORLD).fetch()
    assert same_bits(worker(X), tied(0)(X))
    with Subscriber(store, f"{model}-tied", worker, group=dist.group.WORLD) as subscriber:
        subscriber.fetch()
    assert same_bits(worker(X), tied(1)(X))


@torch.no_grad()
def fetch_into_a_kept_dict(store, model: str) -> None:
    worker = under_fsdp1(layers(0))
    state = worker.state_dict()
    with pytest.raises(reshard.InvalidArgument, match=r"state_dict.. returned.*pass the module"):
        Subscriber(store, model, state)
    with Subscriber(store, model, dict(state)) as subscriber:
        subscriber.fetch(1)
    worker.load_state_dict(state)
    assert same_bits(worker(X), layers(1)(X))


@pytest.mark.parametrize("scenario", [fetch_with_rank0_only, fetch_into_ties, fetch_into_a_kept_dict])
def test_fsdp1_computes_with_the_version_or_the_call_raises(ranks, model, two_versions, scenario):
    ranks.run(scenario, model)


@torch.no_grad()
def sync_with_narrow_buffers(store, model: str) -> None:
    def narrow(seed: int) -> FullyShardedDataParallel:
        (module := layers(seed)).register_buffer("positions", torch.full((4,), float(seed)))
        policy = MixedPrecision(buffer_dtype=torch.bfloat16)
        wrapper = FullyShardedDataParallel(module, device_id=torch.device("cpu"), mixed_precision=policy)
        wrapper(X)
        return wrapper

    trainer, worker, expected = narrow(1), narrow(2), torch.ones(4, dtype=torch.bfloat16)
    with Publisher(store, model, trainer) as publisher:
        version = publisher.publish(step=1).wait()
    assert trainer.positions.dtype == expected.dtype
    with Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber:
        subscriber.fetch(version)
    assert worker.positions.dtype == expected.dtype and torch.equal(worker.positions, expected)
    assert same_bits(worker(X), trainer(X))


def test_fsdp1s_buffers_keep_their_dtype(ranks, model):
    ranks.run(sync_with_narrow_buffers, model)


def halve_if_given(_module, state, prefix, *_) -> None:
    if prefix + "weight" in state:
        state[prefix + "weight"] = state[prefix + "weight"] / 2


@pytest.mark.parametrize("target", [lambda it: it, lambda it: it.state_dict])
def test_load_hooks_get_no_tensor_that_was_not_filled(store, model, target):
    worker, trainer = layers(0), layers(1)
    for layer in worker:
        layer.register_load_state_dict_pre_hook(halve_if_given)
    publish(store, model, without_the_first_layer(trainer))
    with Subscriber(store, model, target(worker), strict=False) as subscriber:
        for _ in range(2):
            subscriber.fetch()
            assert same_bits(worker[0].weight, layers(0)[0].weight)
            assert same_bits(worker[1].weight, trainer[1].weight / 2)


@pytest.mark.parametrize("target", [lambda it: it.state_dict, lambda it: it])
def test_a_module_that_was_made_in_inference_mode_runs_its_load_hooks(store, model, target):
    with torch.inference_mode():
        worker = layers(0, traits.Derived)
    trainer = layers(1, traits.Derived)
    Subscriber(store, model, target(worker)).fetch(publish(store, model, trainer))
    with torch.inference_mode():
        assert same_bits(worker(X), trainer(X))


def test_so_is_a_copy_that_lingers_as_in_a_thread_of_gloos(store, model, monkeypatch):
    lingering = []

    def copies():
        lingering.append(torch.ones(4))
        return {"w": lingering[-1]}

    # That thread gets its turn only when this one waits.
    monkeypatch.setattr("time.sleep", lambda _: lingering.clear())
    with pytest.raises(reshard.InvalidArgument, match="a copy that nothing keeps"):
        Subscriber(store, model, copies)
