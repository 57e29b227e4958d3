"""Real parallel modules on eight ranks."""

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Partial, Shard
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import _StridedShard

import reshard
from reshard.torch import KeyMismatch, Part, Publisher, Subscriber, iter_weights

from .ranks import mesh, same_bits


class Tiny(nn.Module):
    """Five rows of tied embeddings leave some of eight ranks with nothing."""

    def __init__(self, seed: int) -> None:
        super().__init__()
        torch.manual_seed(seed)
        self.embed, self.head = nn.Embedding(5, 12), nn.Linear(12, 5, bias=False)
        self.up, self.down = nn.Linear(12, 20), nn.Linear(20, 12)
        self.head.weight = self.embed.weight
        self.register_buffer("scale", torch.rand(()))

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        return self.head(self.down(self.up(self.embed(tokens)).relu())) * self.scale


def parallel(how: str, seed: int) -> Tiny:
    module, plan = Tiny(seed), {"up": ColwiseParallel(), "down": RowwiseParallel()}
    match how:
        case "fsdp":
            fully_shard(module, mesh=mesh((8,)))
        case "hsdp":
            fully_shard(module, mesh=mesh((2, 4)))
        case "tp":
            parallelize_module(module, mesh((2, 4))["b"], plan)
        case "fsdp over tp":
            parallelize_module(module, mesh((4, 2))["b"], plan)
            fully_shard(module, mesh=mesh((4, 2))["a"])
            assert isinstance(module.up.weight.placements[0], _StridedShard)
    return module


def wholes(module: nn.Module) -> dict[str, torch.Tensor]:
    return {
        name: it.full_tensor() if isinstance(it, DTensor) else it for name, it in module.state_dict().items()
    }


def train(module: nn.Module, optimizer: torch.optim.Optimizer) -> None:
    module(torch.arange(5)).square().sum().backward()
    optimizer.step()
    optimizer.zero_grad()


def follow(store, model: str, training: str, serving: str) -> None:
    trainer, worker = parallel(training, 1), parallel(serving, 2)
    optimizer = torch.optim.SGD(trainer.parameters(), lr=0.01)
    with (
        Publisher(store, model, trainer) as publisher,
        Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber,
    ):
        for step in range(3):
            publisher.publish(step=step)
            assert subscriber.fetch(after=step) == step + 1
            ours, theirs = wholes(trainer), wholes(worker)
            assert all(same_bits(ours[name], theirs[name]) for name in ours)
            # FSDP2 keeps gathered parameters after a forward pass, and must not go on using them.
            with torch.no_grad():
                torch.testing.assert_close(worker(torch.arange(5)), trainer(torch.arange(5)))
            train(trainer, optimizer)


@pytest.mark.parametrize(
    ("training", "serving"),
    [("fsdp", "tp"), ("hsdp", "fsdp over tp"), ("fsdp over tp", "plain"), ("tp", "fsdp"), ("plain", "hsdp")],
)
def test_a_worker_follows_a_trainer(ranks, store, model, training, serving):
    ranks.run(follow, model, training, serving)
    info = store.info(model)
    assert info.tensors["head.weight"].alias_of == "embed.weight"
    assert not same_bits(*(dict(iter_weights(store, model, version))["up.weight"] for version in (1, 3)))


def offload_and_reload(module: nn.Module, how: str, between=lambda: None) -> list[torch.Tensor]:
    """Returns the old memory, poisoned, so that the allocator can't hand it out again."""
    with torch.no_grad():
        locals_ = [parameter.to_local() for parameter in module.parameters()]
        if how == "replace":
            old = [local.detach() for local in locals_]
            module._apply(torch.clone)
            return [tensor.fill_(float("nan")) for tensor in old]
        saved = [local.clone() for local in locals_]
        sizes = [local.untyped_storage().nbytes() for local in locals_]
        for local in locals_:
            local.untyped_storage().resize_(0)
        between()
        old = [torch.full((size // 4,), float("nan")) for size in sizes]
        for local, size, values in zip(locals_, sizes, saved, strict=True):
            local.untyped_storage().resize_(size)
            local.copy_(values)
        return old


def follow_with_offloading(store, model: str, how: str) -> None:
    trainer, worker, kept = parallel("fsdp", 1), parallel("hsdp", 2), []
    for module in (trainer, worker):
        module(torch.arange(5)).sum().backward()
        module.zero_grad()

    def refused() -> None:
        with pytest.raises(reshard.InvalidArgument, match="storage has been freed"):
            subscriber.fetch()

    with (
        Publisher(store, model, trainer) as publisher,
        Subscriber(store, model, worker, group=dist.group.WORLD) as subscriber,
    ):
        for step in range(3):
            address = trainer.up.weight.to_local().data_ptr()
            kept += offload_and_reload(trainer, how) + offload_and_reload(worker, how, refused)
            assert trainer.up.weight.to_local().data_ptr() != address or not address or how == "free"
            train(trainer, torch.optim.SGD(trainer.parameters(), lr=0.01))
            publisher.publish(step=step)
            with subscriber.stage(after=step) as staged:
                kept += offload_and_reload(worker, how)
                staged.apply()
            ours, theirs = wholes(trainer), wholes(worker)
            assert all(same_bits(ours[name], theirs[name]) and ours[name].isfinite().all() for name in ours)


@pytest.mark.parametrize("how", ["replace", "free"])
def test_parameters_that_are_offloaded_between_steps_still_sync(ranks, model, how):
    ranks.run(follow_with_offloading, model, how)


def sync_stages(store, model: str) -> None:
    rank, stages = dist.get_rank(), [mesh((4,), 0), mesh((4,), 4)]
    rows = torch.full((2, 3), float(rank))
    source = {
        f"layer{rank // 4}": DTensor.from_local(rows, stages[rank // 4], [Shard(0)]),
        f"expert{rank}": rows,
    }
    with Publisher(store, model, source) as publisher:
        publisher.publish(step=0).wait()

    layer, expert = torch.zeros(8, 1), torch.zeros(2, 3)
    target = {f"layer{rank % 2}": Part(layer, (0, rank % 3), (8, 3)), f"expert{7 - rank}": expert}
    with Subscriber(store, model, target, group=dist.group.WORLD) as subscriber:
        subscriber.fetch()
        assert layer.flatten().tolist() == [4 * (rank % 2) + row // 2 for row in range(8)]
        assert expert.eq(7 - rank).all()

        if rank == 3:
            target["stray"] = target.pop("expert4")
        layer.zero_()
        with pytest.raises(KeyMismatch) as caught:
            subscriber.fetch()
        assert (caught.value.missing_keys, caught.value.unexpected_keys) == (["stray"], ["expert4"])
        assert not layer.any()


def test_stages_and_experts_hold_different_tensors(ranks, model):
    ranks.run(sync_stages, model)


def refusals(store, model: str) -> None:
    rank, rows = dist.get_rank(), torch.ones(2, 3)
    partial = {"w": DTensor.from_local(rows, mesh((8,)), [Partial()])}
    with pytest.raises(reshard.InvalidArgument, match=r"'w'.*partial results"):
        Publisher(store, model, partial if rank == 5 else {})
    with pytest.raises(reshard.InvalidArgument, match=r"'w'.*partial results"):
        Subscriber(store, model, partial)

    uneven = DTensor.from_local(rows, mesh((8,)), [Shard(0)], shape=torch.Size([15, 3]), stride=(3, 1))
    with pytest.raises(reshard.InvalidArgument, match=r"local shape is \(2, 3\).*\(1, 3\)"):
        Publisher(store, model, {"w": uneven})

    # Plain tensors count as replicas, so these are shards that were passed off as whole.
    with Publisher(store, model, {"w": rows * rank}) as publisher, pytest.raises(reshard.Error, match='"w"'):
        publisher.publish(step=0).wait()

    source = {"w": rows}
    with Publisher(store, model, source) as publisher:
        source["w"] = torch.ones(3, 3) if rank == 2 else rows
        with pytest.raises(reshard.Error, match="make a new one on every rank"):
            publisher.publish(step=0).wait()


def test_a_mistake_on_any_rank_reaches_all_and_commits_nothing(ranks, store, model):
    ranks.run(refusals, model)
    assert store.latest(model) is None
