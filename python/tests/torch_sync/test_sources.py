"""Sources that yield their tensors, and `parts`."""

import itertools
import weakref

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.distributed.tensor.placement_types import _StridedShard

import reshard
from reshard._torch.tensors.state import Scan
from reshard.torch import Part, Publisher, Subscriber, iter_weights, parts

from . import simulated_device
from .families import assert_same, build, stored, under_fsdp, wholes
from .ranks import mesh, noise, same_bits
from .traits import publish

VOCABULARY = 50_257


@pytest.mark.parametrize("device", ["cpu", "simulated", pytest.param("cuda", marks=pytest.mark.gpu)])
def test_a_generator_may_reuse_one_buffer_or_free_each_tensor(store, model, monkeypatch, device):
    if device == "simulated":
        simulated_device.install(monkeypatch)
    place = simulated_device.to_device if device == "simulated" else lambda it: it.to(device)
    buffer, step = place(torch.zeros(4)), 0

    def tensors():
        for at, name in enumerate("abc"):
            yield name, buffer.fill_(step + at)
        for at in (1, 0):
            fresh = place(torch.full((1, 2), float(step + at)))
            alive = weakref.ref(fresh)
            yield "rows", Part(fresh, (at, 0), (2, 2))
            del fresh
            assert alive() is None
        yield "empty", torch.zeros(0, 3)

    with Publisher(store, model, tensors, store_as=torch.bfloat16) as publisher:
        for step in (10, 20):
            publisher.publish(step=step).wait()
            expected = {name: torch.full((4,), step + at) for at, name in enumerate("abc")}
            expected |= {"rows": torch.tensor([[step] * 2, [step + 1] * 2]), "empty": torch.zeros(0, 3)}
            assert_same(stored(store, model), {name: it.bfloat16() for name, it in expected.items()})


@pytest.mark.parametrize(
    ("items", "message"),
    [
        ([("a", torch.ones(2))], "'b' was added, removed"),
        ([("a", torch.ones(2)), ("b", torch.ones(3))], "'b' was added, removed"),
        ([("a", torch.ones(2)), ("b", torch.ones(2)), ("a", torch.ones(2))], "'a' was yielded twice"),
        ([("a", torch.ones(2)), torch.ones(2)], r"must yield \(name, tensor\), not Tensor"),
        ({"a": torch.ones(2), "b": torch.ones(2)}, "only at times"),
    ],
)
def test_a_source_that_yields_something_else_commits_nothing(store, model, items, message):
    turns = [[("a", torch.ones(2)), ("b", torch.ones(2))], items]
    with pytest.raises(reshard.InvalidArgument, match=message):
        Publisher(store, model, lambda: turns.pop(0)).publish()
    assert store.latest(model) is None


def test_an_iterator_and_a_target_that_yields_are_refused(store, model):
    layer = nn.Linear(2, 2)
    with pytest.raises(reshard.InvalidArgument, match="only once; pass a function"):
        Publisher(store, model, layer.named_parameters())
    with pytest.raises(reshard.InvalidArgument, match=r"in dict\(\)"):
        Subscriber(store, model, layer.named_parameters)


def publish_gathered(store, model: str) -> int:
    trainer = under_fsdp(build("llama", 1, num_hidden_layers=6))

    def gathered():
        return ((name, it.full_tensor()) for name, it in trainer.named_parameters())

    with Publisher(store, model, gathered) as publisher:
        publisher.publish(step=0).wait()
        # Between calls the core has none of them.
        publisher._binding.borrow(Scan(publisher._copies.state))
        views = publisher._binding.shards
        copied = sum(views.lent[at].nbytes for at in views.positions.values())
    publish(store, model, trainer.named_parameters)
    # These are shards that were passed off as whole.
    with pytest.raises(reshard.Error, match='"w"'):
        publish(store, model, lambda: [("w", torch.full((2,), dist.get_rank()))])
    return copied


def test_ranks_that_yield_the_same_tensors_share_the_work(ranks, store, model):
    copied = ranks.run(publish_gathered, model)
    assert store.versions(model) == [1, 2]
    for version in (1, 2):
        assert_same(
            dict(reshard.torch.iter_weights(store, model, version)),
            wholes(build("llama", 1, num_hidden_layers=6)),
        )
    assert sum(copied) == 2 * store.info(model).nbytes and max(copied) < store.info(model).nbytes / 3


def uneven(how: str, seed: int) -> torch.Tensor:
    whole, on = noise((VOCABULARY, 4), torch.int32, seed).float(), mesh((4, 2))
    if how == "distribute_tensor":
        return distribute_tensor(whole, on, [_StridedShard(0, split_factor=2), Shard(0)], src_data_rank=None)
    if how == "interleaved":
        return distribute_tensor(
            whole, on, [Replicate(), _StridedShard(0, split_factor=2)], src_data_rank=None
        )
    layer = nn.Embedding(VOCABULARY, 4) if how == "embedding" else nn.Linear(4, VOCABULARY)
    layer.weight = nn.Parameter(whole)
    parallelize_module(layer, on["b"], RowwiseParallel() if how == "embedding" else ColwiseParallel())
    return fully_shard(layer, mesh=on["a"]).weight


def sync_uneven(store, model: str, how: str) -> None:
    source, target, whole = uneven(how, 1), uneven(how, 2), noise((VOCABULARY, 4), torch.int32, 1).float()
    found = parts(source)
    assert sum(part.tensor.numel() for part in found) == source.to_local().numel()
    for part in found:
        assert part.shape == whole.shape
        assert same_bits(part.tensor, whole[part.offset[0] :][: len(part.tensor)])
    version = publish(store, model, {"w": source, "by parts": found})
    Subscriber(store, model, {"w": parts(target)}, strict=False).fetch(version)
    assert same_bits(target.to_local(), source.to_local())
    assert all(same_bits(it, whole) for it in stored(store, model).values())


@pytest.mark.parametrize("how", ["embedding", "linear", "distribute_tensor", "interleaved"])
def test_uneven_strided_shards(ranks, model, how):
    ranks.run(sync_uneven, model, how)


def sync_every_length(store, model: str) -> None:
    """Literal cuts are read rightly, or refused by some rank if another would take them for those of FSDP."""
    for shape, length in itertools.product([(4, 2), (2, 4)], range(1, 41)):
        placements, whole = [_StridedShard(0, split_factor=shape[1]), Shard(0)], torch.arange(length)
        try:
            found = parts(distribute_tensor(whole, mesh(shape), placements, src_data_rank=None))
            right = all(it.tensor.equal(whole[it.offset[0] :][: len(it.tensor)]) for it in found)
        except reshard.InvalidArgument:
            right = None
        dist.all_gather_object(everyones := [None] * 8, right)
        assert all(everyones) or None in everyones, (shape, length)


def test_no_uneven_strided_shard_is_misread_in_silence(ranks, model):
    ranks.run(sync_every_length, model)


def odd_parts(_store) -> None:
    rows = torch.ones(3, 2)
    assert len(parts(distribute_tensor(rows, mesh((8,)), [Shard(0)]))) == (dist.get_rank() < 3)
    assert len(parts(distribute_tensor(rows, mesh((3,), 5), [Shard(0)]))) == (dist.get_rank() >= 5)
    assert [(it.offset, it.shape) for it in parts(rows)] == [((0, 0), (3, 2))]
    with pytest.raises(reshard.InvalidArgument, match="partial results"):
        parts(torch.distributed.tensor.DTensor.from_local(rows, mesh((8,)), [Partial()]))


def test_parts_of_plain_empty_and_partial_tensors(ranks):
    ranks.run(odd_parts)


def _shard_a_packed_weight_again(store, model):
    from torch.distributed.fsdp import fully_shard

    on = dist.init_device_mesh("cpu", (4, 2), mesh_dim_names=("dp", "tp"))
    whole = torch.arange(128.0).view(16, 8)

    def trainer(axis):
        packed = distribute_tensor(whole, on["tp"], [_StridedShard(0, split_factor=2)], src_data_rank=None)
        layer = torch.nn.Linear(8, 16, bias=False)
        layer.weight = torch.nn.Parameter(packed)
        return fully_shard(layer, mesh=on["dp"], shard_placement_fn=lambda _: Shard(axis))

    with pytest.raises(reshard.InvalidArgument, match=r"'weight': its placements .* in which order"):
        Publisher(store, model, trainer(0))
    Publisher(store, model, trainer(1)).publish(step=1).wait()
    assert torch.equal(stored(store, model)["weight"], whole)


def test_cuts_whose_order_is_unknown_are_refused(ranks, model):
    ranks.run(_shard_a_packed_weight_again, model)


def test_a_filter_that_keeps_nothing_is_refused_and_not_listed(store, model):
    Publisher(store, model, {"model.weight": torch.ones(4)}).publish().wait()
    with pytest.raises(reshard.InvalidArgument, match=r"`keep` takes none .* 'model\.weight'"):
        list(iter_weights(store, model, keep=lambda name: name.startswith("language_model.")))
    assert store.readers(model) == []
