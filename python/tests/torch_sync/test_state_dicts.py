"""One process: keys, ties, casts and bad input."""

import gc
import itertools
import weakref

import pytest
import torch
from torch import nn

import reshard
from reshard.torch import KeyMismatch, Part, Publisher, Subscriber, iter_weights

from .ranks import NoisePublisher, noise, same_bits

FLOATS = [torch.float32, torch.bfloat16, torch.float16]


def publish(store, model: str, source, **options) -> int:
    with NoisePublisher(store, model, source, **options) as publisher:
        return publisher.publish().wait()


def test_every_dtype_and_odd_shapes_and_strides(store, model):
    dtypes = [getattr(torch, name) for name in reshard._dtypes.FRAMEWORK_NAMES.values()]
    cases = enumerate(itertools.product(dtypes, [(), (0, 3), (7, 5)]))
    source = {f"t{seed}": noise(shape, dtype, seed).t() for seed, (dtype, shape) in cases}
    target = {name: noise((*it.shape, 2), it.dtype, 999)[..., 1] for name, it in source.items()}
    publish(store, model, source)
    assert Subscriber(store, model, target).fetch() == 1
    stored = dict(iter_weights(store, model))
    assert all(same_bits(it, target[name]) and same_bits(it, stored[name]) for name, it in source.items())


def test_keys_are_reported_as_load_state_dict_does(store, model):
    source, target = nn.ModuleDict({"a": nn.Linear(2, 2), "b": nn.Linear(2, 2)}), nn.Module()
    target.a, target.c = nn.Linear(2, 2), nn.Linear(2, 2, bias=False)
    before = target.a.weight.clone()
    publish(store, model, source)

    with pytest.raises(KeyMismatch, match=r"Missing key\(s\) in state_dict: 'c.weight'") as caught:
        Subscriber(store, model, target).fetch()
    assert same_bits(target.a.weight, before)
    lenient = Subscriber(store, model, target, strict=False)
    lenient.fetch()
    assert same_bits(target.a.weight, source.a.weight)

    expected = target.load_state_dict(source.state_dict(), strict=False)
    for report in (caught.value, lenient):
        assert report.missing_keys == expected.missing_keys
        assert sorted(report.unexpected_keys) == sorted(expected.unexpected_keys)


def test_a_subscriber_follows_keys_that_come_and_go(store, model):
    target = {"a": torch.zeros(2), "b": torch.zeros(2)}
    subscriber = Subscriber(store, model, target, strict=False)
    with pytest.raises(reshard.NotFound):
        subscriber.fetch()
    for names, expected in [("a", [1, 0]), ("ab", [2, 2]), ("bc", [2, 3]), ("ac", [4, 3]), ("abc", [5, 5])]:
        number = (store.latest(model) or 0) + 1
        publish(store, model, {name: torch.full((2,), float(number)) for name in names})
        assert subscriber.fetch(after=number - 1) == number
        assert [tensor[0].item() for tensor in target.values()] == expected
        assert subscriber.missing_keys == sorted(set("ab") - set(names))
        assert subscriber.unexpected_keys == sorted(set(names) - set("ab"))


def test_tied_weights_are_stored_once_and_read_under_both_names(store, model):
    weight = torch.rand(64, 64)
    publish(store, model, {"embed": weight, "head": weight.detach(), "turned": weight.T})
    assert store.info(model).nbytes == 2 * weight.nbytes

    untied = {name: torch.zeros(64, 64) for name in ("embed", "head", "turned")}
    Subscriber(store, model, untied).fetch()
    assert all(map(same_bits, untied.values(), (weight, weight, weight.T)))

    # Checkpoints often leave one of the tied names out.
    publish(store, model, {"embed": weight + 1})
    Subscriber(store, model, dict.fromkeys(("embed", "head"), untied["head"])).fetch()
    assert same_bits(untied["head"], weight + 1)


@pytest.mark.parametrize(("given", "wanted"), list(itertools.permutations(FLOATS, 2)))
def test_casts_equal_torchs_and_are_never_implicit(store, model, given, wanted):
    values = noise((1 << 17,), given, 0)
    values = values[~values.isnan()]
    source = {"cast": values, "kept": values, "count": torch.arange(3)}
    publish(store, model, source, store_as=lambda name: wanted if name == "cast" else None)
    stored = dict(iter_weights(store, model))
    assert same_bits(stored["cast"], values.to(wanted)) and same_bits(stored["kept"], values)

    target = {name: torch.zeros_like(stored["cast"]) for name in ("cast", "kept")}
    with pytest.raises(reshard.InvalidArgument, match=r"kept.*cast"):
        Subscriber(store, model, target, strict=False, cast=lambda name: name == "cast").fetch()
    assert not target["cast"].any()
    Subscriber(store, model, target, strict=False, cast=True).fetch()
    assert same_bits(target["kept"], values.to(wanted))

    publish(store, model, source, store_as=wanted)
    assert {name: it.dtype for name, it in iter_weights(store, model)} == {
        "cast": wanted,
        "kept": wanted,
        "count": torch.int64,
    }


def test_parts_fill_a_fused_buffer(store, model):
    q, kv, fused = torch.rand(8, 4), torch.rand(8, 4), torch.zeros(8, 4)
    publish(store, model, {"q": q, "kv": kv})
    target = {
        "q": Part(fused[:4], (4, 0), (8, 4)),
        "kv": [Part(fused[4:6], (2, 0), (8, 4)), Part(fused[6:], (6, 0), (8, 4))],
    }
    Subscriber(store, model, target).fetch()
    assert same_bits(fused, torch.cat([q[4:], kv[2:4], kv[6:]]))


def test_replaced_memory_is_followed_and_let_go(store, model):
    trainer, worker = nn.Linear(4, 4), nn.Linear(4, 4)
    with (
        NoisePublisher(store, model, trainer.state_dict) as publisher,
        Subscriber(store, model, worker) as subscriber,
    ):
        for _ in range(3):
            old = [weakref.ref(module.weight.untyped_storage()) for module in (trainer, worker)]
            trainer.weight.data, worker.weight = torch.rand(4, 4).T, nn.Parameter(torch.zeros(4, 4))
            subscriber.fetch(publisher.publish().wait())
            assert same_bits(worker.weight, trainer.weight)
            gc.collect()
            assert [storage() for storage in old] == [None, None]


def test_staging_leaves_the_target_alone(store, model):
    target = {"w": torch.zeros(3)}
    with NoisePublisher(store, model, {"w": torch.ones(3)}) as publisher:
        publisher.publish(meta={"step": 7}, pin="best")
    subscriber = Subscriber(store, model, target)
    with subscriber.stage("best") as staged:
        assert (staged.version, staged.meta, subscriber.version) == (1, {"step": 7}, None)
        assert not target["w"].any()
        assert staged.apply() == subscriber.version == 1
        assert target["w"].all()
    with pytest.raises(reshard.InvalidArgument, match="closed"):
        staged.apply()
    with subscriber.stage() as staged, pytest.raises(reshard.InvalidArgument, match="stage again"):
        target["w"] = torch.zeros(4)
        staged.apply()
    with pytest.raises(reshard.InvalidArgument, match=r'"w".*shape'):
        subscriber.fetch()
    for handle, call in ((subscriber, subscriber.fetch), (publisher, publisher.publish)):
        handle.close()
        with pytest.raises(reshard.InvalidArgument, match="closed"):
            call()


@pytest.mark.parametrize("handle", [Publisher, Subscriber])
@pytest.mark.parametrize(
    ("state", "message"),
    [
        ([torch.ones(1)], "expected a module"),
        ({"w": 3}, "'w' is of type int"),
        ({"w": {"nested": torch.ones(1)}}, "'w' is of type dict"),
        ({1: torch.ones(1)}, "not a string"),
        ({"w": torch.ones(1, device="meta")}, "meta device"),
        ({"w": torch.ones(2).to_sparse()}, "not a dense tensor"),
        ({"w": torch.ones(1, dtype=torch.complex128)}, "complex128"),
        ({"w": Part([1.0], (0,), (1,))}, "plain tensor"),
        ({"w": Part(torch.ones(2), 0, 2)}, "sequences of integers"),
        ({"w": Part(torch.ones(2), (3,), (4,))}, "out of range"),
    ],
)
def test_bad_state_is_refused(store, model, handle, state, message):
    with pytest.raises(reshard.InvalidArgument, match=message):
        handle(store, model, state)


def test_overlapping_destinations_are_refused(store, model):
    memory = torch.zeros(6)
    with pytest.raises(reshard.InvalidArgument, match="overlap"):
        Subscriber(store, model, {"a": memory[:4], "b": memory[2:]})


def test_iter_weights_reads_one_version_a_batch_at_a_time(store, model, monkeypatch):
    source = {f"t{index}": torch.rand(1000 if index == 4 else 100) for index in range(10)}
    store.configure(model, retain=1)
    publish(store, model, source)
    batches, read = [], reshard.Held.read

    def counted(held, shards, **options):
        batches.append(sum(shard.array.nbytes for shard in shards))
        read(held, shards, **options)

    monkeypatch.setattr(reshard.Held, "read", counted)
    weights = iter_weights(store, model, keep=lambda name: name != "t9", batch_bytes=1000, spool=False)
    found = dict([next(weights)])
    assert batches == [800]
    publish(store, model, {name: -tensor for name, tensor in source.items()})
    found.update(weights)
    assert batches == [800, 800, 4000, 800, 800]
    assert found.keys() == source.keys() - {"t9"}
    assert all(same_bits(tensor, source[name]) for name, tensor in found.items())


def test_a_block_that_is_left_by_a_timeout_does_not_wait_for_the_commit(own_cluster, model):
    with reshard.connect(own_cluster.url) as store:
        publisher = NoisePublisher(store, model, {"w": torch.ones(3)})
        with own_cluster.paused(), pytest.raises(reshard.Timeout) as raised, publisher:
            publisher.publish().wait(timeout=0.1)
        # Had leaving the block waited, its own failure would have come on top of that one.
        assert raised.value.__context__ is None
