"""Comparing on the device itself: a simulated one everywhere, and CUDA where there is one."""

import random
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import torch
from conftest import extent_sizes

import reshard
from reshard._shard import Views
from reshard._torch.device import comparing as _comparing
from reshard._torch.device import workspace as _workspace
from reshard._torch.quantising.buffers import Extended
from reshard.torch import Subscriber

from . import simulated_device
from .ranks import NoisePublisher, noise, same_bits
from .test_on_device import SEEDS, bits, change, flip_kept_lists, random_strides, random_weights, simulated


@pytest.fixture(autouse=True)
def switched_on(monkeypatch):
    monkeypatch.setenv(_workspace.SWITCH, "1")


def contents(store, model: str) -> dict[str, bytes]:
    with store.hold(model) as held:
        return {name: held.get(name).tobytes() for name in held.info.tensors} | held.files()


@pytest.mark.parametrize("seed", range(SEEDS))
def test_a_writer_on_a_device_agrees_with_one_on_the_host(store, model, to_device, monkeypatch, seed):
    draw = random.Random(seed)
    monkeypatch.setattr(_workspace, "MIN_SCRATCH_BYTES", 1 << draw.choice([18, 21]))
    if seed % 3 == 0:
        monkeypatch.setattr(_workspace, "free_bytes", lambda _device: 0)
    flats, sources = ([], []), ({}, {})
    for name, tensor in random_weights(draw).items():
        length, view = random_strides(draw, tensor.shape)
        for place, kept, source in zip((torch.clone, to_device), flats, sources, strict=True):
            kept.append(place(noise((length,), tensor.dtype, seed + len(kept))))
            source[name] = view(kept[-1])
    for place, kept, source in zip((torch.clone, to_device), flats, sources, strict=True):
        kept += [noise((3,), torch.float32, 1), place(noise((300,), torch.float32, 2))]
        source.update(host=kept[-2], repeated=kept[-1].expand(5, 300), empty=place(torch.zeros(0, 4)))
    narrowed = {name for name, it in sources[0].items() if it.dtype == torch.float32 and draw.random() < 0.5}
    options = {
        "store_as": lambda name: torch.bfloat16 if name in narrowed else None,
        "files": {"a.txt": "hello"},
    }
    models = [f"{model}-{it}" for it in ("host", "device")]
    publishers = [NoisePublisher(store, *it, **options) for it in zip(models, sources, strict=True)]
    assert publishers[1]._binding.workspace is not None
    for share in [0, 0.02, *draw.choices([0, 0.001, 0.1, 0.3, 1], k=4)]:
        step, is_wild = draw.getrandbits(30), draw.random() < 0.4
        for publisher, kept in zip(publishers, flats, strict=True):
            change(kept, share, step, is_wild=is_wild)
            # Stores save a version only once its deltas have given its checksums.
            publisher.publish().wait()
        assert contents(store, models[0]) == contents(store, models[1])
        if share <= 0.1:
            assert len({(it.stored_bytes, it.changed_fraction) for it in map(store.info, models)}) == 1
    for publisher, name in zip(publishers, models, strict=True):
        publisher.close()
        store.remove_model(name)


@pytest.fixture
def trainer(store, model, to_device):
    weights = {f"w{at}": to_device(noise((512, 1068), torch.bfloat16, at)) for at in range(8)}

    def step(publisher) -> float:
        """Publish a step of 2%, and give the share of the model that was stored for it."""
        change(weights.values(), 0.02, store.latest(model) or 0)
        info = store.info(model, publisher.publish().wait())
        assert contents(store, model) == {
            name: bits(it.cpu()).numpy().tobytes() for name, it in weights.items()
        }
        return info.stored_bytes / info.nbytes

    return SimpleNamespace(weights=weights, step=step, size=sum(it.nbytes for it in weights.values()))


@simulated
@pytest.mark.parametrize("has_room", [True, False])
def test_only_the_change_comes_down(store, model, trainer, monkeypatch, has_room):
    counts = simulated_device.counts
    if not has_room:
        monkeypatch.setattr(_workspace, "free_bytes", lambda _device: 0)
    with NoisePublisher(store, model, trainer.weights) as publisher:
        trainer.step(publisher)
        before = counts.copy()
        assert trainer.step(publisher) < 0.05 and trainer.step(publisher) < 0.05
    assert (counts["down"] - before["down"]) / 2 < 0.065 * trainer.size
    assert (counts["up"] - before["up"]) / 2 == counts["pinned"] == 0 or not has_room
    assert has_room or counts["pinned"] == trainer.size


def test_lists_whose_bits_flip_on_the_device_pack_no_version(store, model, trainer, monkeypatch):
    # The snapshot has a check of its own, so it is kept out of the device's memory here.
    monkeypatch.setattr(
        _comparing.ComparingSpace,
        "extent",
        lambda _, size: _comparing.Extent(torch.empty(size, dtype=torch.uint8, pin_memory=True), True),
    )
    with NoisePublisher(store, model, trainer.weights) as publisher:
        trainer.step(publisher)
        flip_kept_lists(publisher._binding.workspace, monkeypatch)
        assert trainer.step(publisher) < 0.05


@simulated
def test_a_device_without_room_to_work_goes_through_host_buffers(
    store, model, trainer, monkeypatch, to_device
):
    monkeypatch.setattr(simulated_device, "capacity_bytes", 1000)
    target = {name: to_device(torch.zeros(it.shape).bfloat16()) for name, it in trainer.weights.items()}
    with (
        NoisePublisher(store, model, trainer.weights) as publisher,
        Subscriber(store, model, target) as subscriber,
    ):
        for _ in range(2):
            trainer.step(publisher)
            subscriber.fetch()
    assert all(same_bits(target[name].cpu(), it.cpu()) for name, it in trainer.weights.items())


def test_a_snapshot_that_was_damaged_gives_no_delta(store, model, trainer, monkeypatch, caplog):
    extents, make = [], _comparing.ComparingSpace.extent
    monkeypatch.setattr(
        _comparing.ComparingSpace, "extent", lambda *it: extents.append(make(*it)) or extents[-1]
    )
    with NoisePublisher(store, model, trainer.weights) as publisher:
        trainer.step(publisher)
        extents[1].memory[12345] ^= 16
        trainer.step(publisher)
        assert caplog.text.count("damaged on its device") == 1
        assert trainer.step(publisher) < 0.05


@simulated
def test_a_relaunched_trainer_brings_down_only_its_change(store, model, trainer):
    for _launch in range(2):
        before = simulated_device.counts["down"]
        with NoisePublisher(store, model, trainer.weights) as publisher:
            trainer.step(publisher)
    assert simulated_device.counts["down"] - before < 0.065 * trainer.size


def test_tensors_may_move_between_the_device_and_the_host(store, model, trainer, to_device):
    with NoisePublisher(store, model, trainer.weights) as publisher:
        trainer.step(publisher)
        for place in (to_device, torch.clone, to_device):
            trainer.weights.update({name: place(it.cpu()) for name, it in trainer.weights.items()})
            assert trainer.step(publisher) < 0.05


def test_replicas_on_a_device_and_on_the_host_are_compared(store, model, to_device, monkeypatch):
    # So a box has to be summed in several loads.
    monkeypatch.setattr(_workspace, "MAX_TRAY_BYTES", 2 << 20)
    weights = {"large": noise((1500, 1001), torch.float32, 1).t(), "small": noise((7,), torch.bfloat16, 2)}
    copies, launch = {name: to_device(it) for name, it in weights.items()}, store.launch()
    workspace = _workspace.writers_workspace(list(copies.values()), 0, 4 << 20)

    def open_rank(rank: int):
        shards = [
            reshard.Shard(name, it, shape=it.shape, store_as="bf16")
            for name, it in (weights, copies)[rank].items()
        ]
        return store.writer(
            model, Views(shards, workspace if rank else None), rank=rank, world_size=2, launch=launch
        )

    def publish(step: int) -> list[int]:
        workspace.wait_for_caller()
        return [commit.wait() for commit in [it.publish(step=step) for it in writers]]

    with ThreadPoolExecutor(2) as pool:
        writers = list(pool.map(open_rank, range(2)))
    assert publish(0) == [1, 1]
    copies["large"][1000, 1499] = 1.5
    with pytest.raises(reshard.Error, match="large"):
        publish(1)
    with pytest.raises(reshard.Error, match="large"):
        writers[1].close()


def test_stores_that_lost_the_base_get_the_extent_from_the_device(own_cluster, model, to_device, monkeypatch):
    reads, read = [], _comparing.ComparingSpace.read
    weight = to_device(noise((512, 1068), torch.bfloat16, 1))
    with reshard.connect(own_cluster.url) as store, NoisePublisher(store, model, {"w": weight}) as publisher:
        publisher.publish().wait()
        # A live store would write its files anew from its cache.
        for node in range(3):
            own_cluster.kill(node)
        for path in extent_sizes(own_cluster.folder):
            path.unlink()
        for node in range(3):
            own_cluster.restart(node)
        monkeypatch.setattr(_comparing.ComparingSpace, "read", lambda *it: reads.append(read(*it)))
        change([weight], 0.02, 2)
        publisher.publish().wait()
        assert contents(store, model) == {"w": bits(weight.cpu()).numpy().tobytes()}
    assert reads


@pytest.mark.parametrize("quantize", ["fp8-block", "mxfp8"])
def test_quantised_weights_are_compared_on_the_device(store, model, to_device, monkeypatch, quantize):
    source, publishers = {"layers.0.up_proj.weight": to_device(torch.randn(256, 384).bfloat16())}, {}
    if to_device is simulated_device.to_device:
        # The quantiser's buffers follow the weights' device, which for these tensors is the host.
        extend, kind = Extended.__init__, simulated_device.DeviceTensor
        monkeypatch.setattr(
            Extended,
            "__init__",
            lambda self, plain, buffers: extend(self, plain, [it.as_subclass(kind) for it in buffers]),
        )
    for switch in "01":
        monkeypatch.setenv(_workspace.SWITCH, switch)
        publishers[model + switch] = NoisePublisher(store, model + switch, source, quantize=quantize)
    assert [it._binding.workspace is None for it in publishers.values()] == [True, False]
    for seed in range(2):
        change(source.values(), 0.1, seed)
        for publisher in publishers.values():
            publisher.publish().wait()
        assert contents(store, model + "0") == contents(store, model + "1")
