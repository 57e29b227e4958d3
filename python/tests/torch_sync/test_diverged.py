"""A step with a NaN, or with a weight that has become infinite, reaches no reader."""

import math
import threading
from concurrent.futures import ThreadPoolExecutor

import peft
import pytest
import torch
import torch.distributed as dist
from conftest import extent_sizes
from torch.distributed.fsdp import fully_shard

import reshard
from reshard._torch.device import workspace
from reshard.torch import Publisher

from .ranks import WORLD

FLOATS = [torch.float64, torch.float32, torch.bfloat16, torch.float16, torch.float8_e5m2, torch.float8_e4m3fn]


@pytest.fixture(params=["host", "device"])
def place(request, to_device, monkeypatch):
    monkeypatch.setenv(workspace.SWITCH, "1")
    return to_device if request.param == "device" else torch.clone


def weights(seed: int) -> dict[str, torch.Tensor]:
    """The mask has had its infinities from the start, and the integers have the bits of NaNs."""
    generator = torch.Generator().manual_seed(seed)
    found = {name: torch.randn(300, 257, generator=generator).bfloat16() for name in ("a", "b", "c")}
    mask = torch.full((40, 40), -math.inf, dtype=torch.bfloat16).triu(1)
    return found | {"mask": mask, "counts": torch.full((9000,), -1, dtype=torch.int16)}


def assert_refused(publisher, name: str, fault: str) -> None:
    with pytest.raises(reshard.InvalidArgument, match=f"tensor .{name}. has .*{fault}") as raised:
        publisher.publish()
    assert raised.value.code == "diverged"


@pytest.mark.parametrize("delta", [True, False])
@pytest.mark.parametrize("seed", [0, 1], ids=["sparse", "dense"])
@pytest.mark.parametrize(("value", "fault"), [(math.nan, "NaN"), (-math.inf, "infinite")])
def test_every_try_is_refused_until_the_weights_are_sound(cluster, model, place, delta, seed, value, fault):
    source = {name: place(it) for name, it in weights(0).items()}

    def step(new: dict[str, torch.Tensor]) -> None:
        for name, it in new.items():
            source[name].copy_(place(it))

    with reshard.connect(cluster.url, delta=delta) as store:
        publisher = Publisher(store, model, source)
        first = publisher.publish().wait()
        diverged = weights(seed)
        diverged["b"][299, 200] = value
        step(diverged)
        assert_refused(publisher, "b", fault)
        assert_refused(Publisher(store, model, source), "b", fault)
        assert store.versions(model) == [first]
        step(weights(seed))
        Publisher(store, model, source).publish().wait()
        for name, it in weights(seed).items():
            assert store.get(model, name).tobytes() == it.view(torch.uint8).numpy().tobytes()


def test_a_new_infinity_is_found_beyond_the_sample_that_ends_a_fill(store, model):
    """The model has six extents, and all change wholly."""
    source = {f"w{at}": torch.zeros(1 << 23) for at in range(6)}
    Publisher(store, model, source).publish().wait()
    for it in source.values():
        it.uniform_(1, 2)
    source["w5"][-1] = math.inf
    assert_refused(Publisher(store, model, source), "w5", "infinite")
    store.remove_model(model)


def lose_every_extent(cluster) -> None:
    for index in range(3):
        cluster.kill(index)
    for path in extent_sizes(cluster.folder):
        path.unlink()
    for index in range(3):
        cluster.restart(index)


def test_an_infinity_that_no_store_can_judge_is_refused(own_cluster, model):
    source = {"w": torch.randn(1 << 18)}
    with reshard.connect(own_cluster.url) as store:
        with Publisher(store, model, source) as publisher:
            first = publisher.publish().wait()
        lose_every_extent(own_cluster)
        source["w"][7] = math.inf
        with pytest.raises(reshard.Unavailable, match=r"a weight is infinite in tensor .w."):
            Publisher(store, model, source).publish()
        source["w"][7] = 1
        assert Publisher(store, model, source).publish().wait() == first + 1


def test_a_mask_passes_once_the_newest_version_is_lost(own_cluster, model):
    """The open publisher's last version is gone, and the new one's module says what is trained."""
    source, layer = weights(0), torch.nn.Linear(512, 512)
    layer.register_buffer("mask", source["mask"])
    with reshard.connect(own_cluster.url) as store:
        store.configure(model, retain=9)
        with Publisher(store, f"{model}-new", layer) as earlier:
            earlier.publish().wait()
        publisher = Publisher(store, model, source)
        for step in range(2):
            source["a"][step] = 1
            publisher.publish().wait()
        store.remove(model, 2)
        lose_every_extent(own_cluster)
        assert publisher.publish().wait() == 3
        assert Publisher(store, f"{model}-new", layer).publish().wait() == 2


def test_a_mask_is_judged_once_the_stores_are_back(own_cluster, model):
    with reshard.connect(own_cluster.url, delta=False) as store, reshard.connect(own_cluster.url) as other:
        store.wait_saved(model, Publisher(other, model, weights(0)).publish().wait())
        publisher = Publisher(store, model, weights(1))
        for index in range(3):
            own_cluster.kill(index)
        (back := threading.Timer(1, lambda: list(map(own_cluster.restart, range(3))))).start()
        try:
            assert publisher.publish().wait() == 2
        finally:
            back.join()


def test_an_infinity_is_judged_by_the_version_that_is_newest_at_the_publish(store, model):
    store.configure(model, retain=9)
    diverged = weights(0)
    diverged["b"][0, 0] = math.inf
    for source in (weights(0), diverged):
        Publisher(store, model, source, allow_nonfinite=True).publish().wait()
    with reshard.connect(delta=False) as late:
        publisher = Publisher(late, model, diverged | {"added": torch.ones(3)})
        reverted = store.revert(model, 1)
        assert_refused(publisher, "b", "infinite")
        publisher = Publisher(late, model, weights(1) | {"added": torch.ones(3)})
        for version in (reverted, 2):
            store.remove(model, version)
        publisher.publish().wait()


@pytest.mark.parametrize("delta", [True, False])
@pytest.mark.parametrize("undo", ["revert", "remove"])
@pytest.mark.parametrize(("value", "fault"), [(math.nan, "NaN"), (math.inf, "infinite")])
def test_what_was_rolled_back_is_not_old(cluster, model, place, delta, undo, value, fault):
    diverged = weights(0)
    diverged["b"][0, 0] = value
    with reshard.connect(cluster.url, delta=delta) as store:
        store.configure(model, retain=9)
        for source in (weights(0), diverged):
            Publisher(store, model, source, allow_nonfinite=True).publish().wait()
        publisher = Publisher(store, model, {name: place(it) for name, it in diverged.items()})
        if fault == "infinite":
            publisher.publish().wait()
        if undo == "revert":
            store.revert(model, 1)
        else:
            for version in store.versions(model)[1:]:
                store.remove(model, version)
        versions = store.versions(model)
        assert_refused(publisher, "b", fault)
        assert store.versions(model) == versions


@pytest.mark.parametrize("undo", ["revert", "remove"])
@pytest.mark.parametrize("is_mask", [True, False])
def test_a_publish_that_a_rollback_overtakes_is_judged_again(store, model, undo, is_mask):
    """The commit waits for the second rank, which has no infinity."""
    store.configure(model, retain=9)
    launch, parts = store.launch(), [torch.zeros(100), torch.zeros(100)]

    def open_rank(rank):
        shards = [reshard.Shard(f"w{rank}", parts[rank], (0,), (100,))]
        return store.writer(model, shards, rank=rank, world_size=2, launch=launch)

    with ThreadPoolExecutor(2) as pool:
        ranks = list(pool.map(open_rank, range(2)))
    for step in (1, 2):
        parts[0][:2] = torch.tensor([step, math.inf if is_mask or step == 2 else 0])
        for commit in [it.publish(step=step) for it in ranks]:
            commit.wait()
    ranks[0]._native.refuse_divergence()
    parts[0][0] = 3
    commits = [ranks[0].publish(step=3)]
    store.revert(model, 1) if undo == "revert" else store.remove(model, 2)
    versions = store.versions(model)
    commits.append(ranks[1].publish(step=3))
    for commit in commits:
        if is_mask:
            assert store.get(model, "w0", version=commit.wait())[:2].tolist() == [3, math.inf]
            continue
        with pytest.raises(reshard.Error, match=r"tensor .w0. has .*infinite") as raised:
            commit.wait()
        assert (raised.value.code, store.versions(model)) == ("diverged", versions)


def test_a_nan_that_the_newest_version_has_too_is_refused(store, model, place):
    source = weights(0)
    source["b"][0, 0] = math.nan
    Publisher(store, model, source, allow_nonfinite=True).publish().wait()
    assert_refused(Publisher(store, model, {name: place(it) for name, it in source.items()}), "b", "NaN")


@pytest.mark.parametrize(("value", "store_as"), [(-math.inf, None), (1e6, torch.float16)])
def test_a_trained_weight_may_not_be_infinite_in_a_first_version(store, model, value, store_as):
    layer = torch.nn.Linear(4, 4)
    layer.register_buffer("mask", torch.full((4,), value))
    Publisher(store, f"{model}-sound", layer, store_as=store_as).publish().wait()
    layer.weight.data[1, 2] = value
    assert_refused(Publisher(store, model, layer, store_as=store_as), "weight", "infinite")


def test_a_yielded_parameter_may_not_be_infinite_in_a_first_version(store, model):
    layer = torch.nn.Linear(4, 4)
    layer.register_buffer("mask", torch.full((4,), -math.inf))

    def source():
        yield from layer.state_dict(keep_vars=True).items()

    Publisher(store, f"{model}-sound", source).publish().wait()
    layer.weight.data[1, 2] = math.inf
    assert_refused(Publisher(store, model, source), "weight", "infinite")


def test_a_merged_weight_may_not_overflow_in_a_first_version(store, model):
    config = peft.LoraConfig(target_modules=["0"], init_lora_weights=False)
    lora = peft.get_peft_model(torch.nn.Sequential(torch.nn.Linear(4, 4)), config)
    options = {"merge_lora": True, "store_as": torch.float16}
    Publisher(store, f"{model}-sound", lora, **options).publish().wait()
    for it in lora.parameters():
        if it.requires_grad:
            it.data.fill_(1000)
    assert_refused(Publisher(store, model, lora, **options), ".*weight", "infinite")


def _sharded_parameters_are_refused(store, model):
    layer = torch.nn.Linear(4, 4 * WORLD)
    layer.weight.data[:, 0] = math.inf
    parameters = dict(fully_shard(layer).named_parameters())
    with pytest.raises(reshard.Error, match=r"weight.* infinite"):
        Publisher(store, model, parameters).publish().wait()


def test_a_sharded_parameter_may_not_be_infinite_in_a_first_version(ranks, model):
    ranks.run(_sharded_parameters_are_refused, model)


def test_a_mask_passes_after_a_revert(store, model, place):
    source = {name: place(it) for name, it in weights(0).items()}
    publisher = Publisher(store, model, source)
    for step in range(4):
        source["a"].copy_(place(weights(0)["a"].index_fill(0, torch.tensor(step), 1)))
        if step == 2:
            store.revert(model, 1)
        publisher.publish().wait()
        for name, it in source.items():
            assert store.get(model, name).tobytes() == it.cpu().view(torch.uint8).numpy().tobytes()


@pytest.mark.parametrize("delta", [True, False])
@pytest.mark.parametrize("size", [10, 900], ids=["a small one", "most of the extent"])
def test_only_a_new_tensor_may_bring_infinities_to_a_new_layout(cluster, model, place, delta, size):
    def source(seed: int, value: float) -> dict[str, torch.Tensor]:
        found = weights(seed) | {"added": torch.full((size, size), -math.inf, dtype=torch.bfloat16).triu(1)}
        found["b"][299, 200] = value
        found["mask"] = found["mask"].float()
        return {name: place(it) for name, it in found.items()}

    with reshard.connect(cluster.url, delta=delta) as store:
        Publisher(store, model, weights(0)).publish().wait()
        for seed in (0, 1):
            assert_refused(Publisher(store, model, source(seed, math.inf)), "b", "infinite")
        publisher = Publisher(store, model, sound := source(0, 1))
        publisher.publish().wait()
        for name, it in sound.items():
            assert store.get(model, name).tobytes() == it.cpu().view(torch.uint8).numpy().tobytes()
        sound["added"].copy_(place(torch.full((size, size), -math.inf, dtype=torch.bfloat16)))
        assert_refused(publisher, "added", "infinite")


@pytest.mark.parametrize("dtype", FLOATS)
def test_a_first_version_may_have_each_dtypes_largest_number_and_no_nan(store, model, place, dtype):
    values = torch.full((5000,), -torch.finfo(dtype).max, dtype=torch.float64)
    Publisher(store, f"{model}-sound", {"w": place(values.to(dtype))}).publish().wait()
    values[77] = math.nan
    assert_refused(Publisher(store, model, {"w": place(values.to(dtype))}), "w", "NaN")


def test_a_cast_that_overflows_is_refused_unless_that_is_allowed(store, model):
    source = {"w": torch.ones(10)}
    publisher = Publisher(store, model, source, store_as=torch.float16)
    publisher.publish().wait()
    source["w"][3] = 1e5
    assert_refused(publisher, "w", "infinite")
    Publisher(store, model, source, store_as=torch.float16, allow_nonfinite=True).publish().wait()
    assert store.get(model, "w")[3] == math.inf


@pytest.mark.parametrize("quantize", ["fp8-block", "mxfp4", "nvfp4", "int4"])
@pytest.mark.parametrize(("value", "fault"), [(math.nan, "NaN"), (math.inf, "infinite")])
def test_a_weight_is_checked_before_it_is_quantised(store, model, quantize, value, fault):
    source = {f"{it}.weight": torch.ones(128, 128) for it in "abc"}
    source["b.weight"][5, 6] = value
    assert_refused(Publisher(store, model, source, quantize=quantize), "b.weight", f"{fault}.* quantised")


def diverge_on_one_rank(store, model):
    source = {f"rank{dist.get_rank()}": torch.zeros(100)}
    publisher = Publisher(store, model, source)
    publisher.publish(step=1).wait()
    dist.barrier()
    if dist.get_rank() == WORLD - 1:
        source[f"rank{WORLD - 1}"][7] = math.nan
    with pytest.raises(reshard.Error, match=f'"rank{WORLD - 1}" has a NaN') as raised:
        publisher.publish(step=2).wait()
    assert raised.value.code == "diverged"


def test_every_rank_hears_of_the_tensor(ranks, store, model):
    ranks.run(diverge_on_one_rank, model)
    assert len(store.versions(model)) == 1
