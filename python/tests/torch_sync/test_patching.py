"""Every kind of target receives only a step's changes, and is exact whatever has happened to it."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.tensor import Shard, distribute_tensor

import reshard
from reshard.torch import Part, Publisher, Subscriber, iter_weights

from . import simulated_device
from .ranks import WORLD, mesh, same_bits

WIDTH = 1024
FAILING = 5


class Net(nn.Module):
    def __init__(self, tied: bool = False) -> None:
        super().__init__()
        self.first, self.last = (nn.Linear(WIDTH, WIDTH, dtype=torch.bfloat16) for _ in range(2))
        if tied:
            self.last.weight = self.first.weight


class Loaded(Net):
    """Its hook has it filled through `load_state_dict`."""

    def __init__(self) -> None:
        super().__init__()
        self.register_load_state_dict_post_hook(lambda *_: None)


def step(tensors, seed: int) -> None:
    """Change the last bit of one element in a hundred."""
    generator = torch.Generator().manual_seed(seed)
    for tensor in tensors:
        bits = tensor.detach().view(-1).view(torch.int16)
        bits[torch.randint(len(bits), (len(bits) // 100,), generator=generator)] ^= 1


def on_device(module: nn.Module) -> dict:
    return {key: simulated_device.to_device(it) for key, it in module.state_dict().items()}


#: Whether the trainer's weights are tied, and how to make the target.
TARGETS = {
    "plain": (False, Net),
    "tied": (True, lambda: Net(tied=True)),
    "tied in the trainer alone": (True, Net),
    "cast": (False, lambda: Net().float()),
    "load_state_dict": (False, Loaded),
    "device": (False, lambda: on_device(Net())),
    "device and host": (False, lambda: on_device(Net()) | {"last.weight": Net().last.weight.detach()}),
}


@pytest.mark.parametrize("node", [True, False])
@pytest.mark.parametrize("kind", TARGETS)
def test_a_target_receives_only_changes_and_survives_being_written(
    cluster, store, model, monkeypatch, kind, node
):
    simulated_device.install(monkeypatch)
    (tied, make), own = TARGETS[kind], reshard.connect(cluster.url, node=node)
    trainer, target = Net(tied), make()
    publisher, subscriber = Publisher(store, model, trainer), Subscriber(own, model, target, cast=True)
    size = sum(it.nbytes for it in trainer.parameters())

    def tensors() -> dict:
        return target if isinstance(target, dict) else target.state_dict()

    def sync(spoil=lambda: None) -> float:
        step(trainer.parameters(), subscriber.version or 0)
        version, before = publisher.publish().wait(), own.traffic().received
        if version % 2:
            spoil()
            subscriber.fetch()
        else:
            with subscriber.stage() as staged:
                spoil()
                staged.apply()
        assert subscriber.version == version
        for key, value in trainer.state_dict().items():
            assert same_bits(tensors()[key].cpu(), value.to(tensors()[key].dtype)), key
        return (own.traffic().received - before) / size

    def zero() -> None:
        for tensor in tensors().values():
            tensor.zero_()

    sync()
    assert max(sync(), sync()) < 0.04
    sync(lambda: tensors()["last.weight"][3, 4].add_(1))
    sync(zero)
    sync(zero)
    assert max(sync(zero), sync(zero), sync()) < 0.04


def test_a_tied_target_follows_an_untied_trainer_by_changes(cluster, store, model):
    weights, target = {"first.weight": Net().first.weight.detach()}, Net(tied=True)
    weights["last.weight"] = weights["first.weight"].clone()
    own = reshard.connect(cluster.url, node=False)
    publisher, subscriber = Publisher(store, model, weights), Subscriber(own, model, target, strict=False)
    for version in (1, 2, 3):
        for tensor in weights.values():
            step([tensor], version)
        publisher.publish().wait()
        before = own.traffic().received
        assert subscriber.fetch() == version
        assert same_bits(target.last.weight, weights["last.weight"])
        assert version == 1 or own.traffic().received - before < target.last.weight.nbytes // 10


def test_iter_weights_gives_whole_tensors_of_a_version_that_is_stored_as_changes(store, model):
    trainer = Net()
    with Publisher(store, model, trainer) as publisher:
        for version in (1, 2, 3):
            step(trainer.parameters(), version)
            publisher.publish().wait()
            got = dict(iter_weights(store, model, batch_bytes=1 << 20))
            assert all(same_bits(got[key], value) for key, value in trainer.state_dict().items())


def matrix(version: int) -> torch.Tensor:
    weight = torch.randn(WIDTH, 2 * WIDTH, generator=torch.Generator().manual_seed(0)).bfloat16()
    for seed in range(1, version):
        step([weight], seed)
    return weight


def follow_by_columns(store, url: str, model: str) -> list[float]:
    own, group, shares = reshard.connect(url, node=False), dist.group.WORLD, []
    source, target = (distribute_tensor(matrix(1) * 0, mesh((WORLD,)), [Shard(dim)]) for dim in (0, 1))
    with Publisher(store, model, {"w": source}, group=group) as publisher:
        subscriber = Subscriber(own, model, {"w": target}, group=group)
        for version in (1, 2, 3, 4):
            source.to_local().copy_(matrix(version).chunk(WORLD)[dist.get_rank()])
            publisher.publish(step=version).wait()
            if version == 3 and dist.get_rank() == FAILING:
                target.to_local()[9, 9] += 1
            before = own.traffic().received
            assert subscriber.fetch() == version
            assert same_bits(target.full_tensor(), matrix(version))
            shares.append((own.traffic().received - before) / target.to_local().nbytes)
    return shares


def test_dtensors_are_patched_across_layouts(cluster, ranks, model):
    for rank, (first, second, third, fourth) in enumerate(ranks.run(follow_by_columns, cluster.url, model)):
        assert first >= 1 and second < 0.05 and fourth < 0.05
        assert 0.1 < third < 0.3 if rank == FAILING else third < 0.05


#: What a rank keeps between the steps of one test.
_kept: dict = {}


def stage_second(_store, url: str, model: str) -> None:
    rank, rows = dist.get_rank(), torch.zeros(WIDTH // WORLD, 2 * WIDTH, dtype=torch.bfloat16)
    target = {"w": Part(rows, (rank * len(rows), 0), (WIDTH, 2 * WIDTH))}
    subscriber = Subscriber(reshard.connect(url, node=False), model, target, group=dist.group.WORLD)
    subscriber.fetch(1)
    _kept.update(rows=rows, subscriber=subscriber, staged=subscriber.stage(2))
    if rank == FAILING:
        rows[0, 0] += 1


def fail_to_apply(_store) -> None:
    before = _kept["rows"].clone()
    with pytest.raises(reshard.Timeout):
        _kept["staged"].apply(timeout=1)
    assert same_bits(_kept["rows"], before) and _kept["subscriber"].version == 1


def apply_second(_store) -> None:
    assert _kept["staged"].apply() == _kept["subscriber"].version == 2
    assert same_bits(_kept["rows"], matrix(2).chunk(WORLD)[dist.get_rank()])
    _kept.clear()


def test_no_rank_writes_while_one_cannot_pull_what_it_lacks(own_cluster, ranks, model):
    weights = {"w": matrix(1)}
    with reshard.connect(own_cluster.url) as store, Publisher(store, model, weights) as publisher:
        publisher.publish().wait()
        weights["w"].copy_(matrix(2))
        publisher.publish().wait()
    ranks.run(stage_second, own_cluster.url, model)
    with own_cluster.paused():
        ranks.run(fail_to_apply)
    ranks.run(apply_second)
