"""Tensors on an accelerator: a simulated one everywhere, and a CUDA device where there is one."""

import weakref

import peft
import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard

from reshard import InvalidArgument
from reshard._torch.device import mirrors as _mirrors
from reshard.torch import CheckpointReader, CheckpointWriter, Part, Subscriber

from . import simulated_device
from .ranks import NoisePublisher, noise, same_bits
from .test_patching import step
from .traits import Boxed, publish

#: Keeps a stream busy for about half a second, so that a copy which doesn't wait for it goes wrong.
BUSY_CYCLES = 1_000_000_000


@pytest.mark.parametrize("with_a_host_tensor", [False, True])
def test_every_bit_arrives(store, model, monkeypatch, to_device, with_a_host_tensor):
    monkeypatch.setattr(_mirrors, "BLOCK_BYTES", 1 << 16)
    source, target = {}, {}
    for dtype in (
        torch.float64,
        torch.float32,
        torch.bfloat16,
        torch.float16,
        torch.float8_e4m3fn,
        torch.bool,
    ):
        for shape in ((), (0, 4), (3,), (257, 129)):
            source[f"{dtype}{shape}"] = to_device(noise(shape[::-1], dtype, 1)).t()
            target[f"{dtype}{shape}"] = to_device(noise((*shape, 2), dtype, 2))[..., 0]
    if with_a_host_tensor:
        source["host"], target["host"] = torch.ones(5), torch.zeros(5)
    with NoisePublisher(store, model, source) as publisher:
        publisher.publish()
    with Subscriber(store, model, target) as subscriber, subscriber.stage() as staged:
        assert not (with_a_host_tensor and target["host"].any())
        staged.apply()
    assert all(same_bits(source[name].cpu(), target[name].cpu()) for name in source)


def test_host_buffers_are_reused_and_device_memory_is_let_go(store, model, to_device):
    source, target = {"w": to_device(torch.zeros(64))}, {"w": to_device(torch.zeros(64).bfloat16())}
    publisher = NoisePublisher(store, model, source, store_as=torch.bfloat16)
    subscriber = Subscriber(store, model, target)

    def buffers() -> list[torch.Tensor]:
        return [binding.shards[0].array for binding in (publisher._binding, subscriber._target._open[1])]

    first = buffers()
    assert not source["w"].is_cuda or all(buffer.is_pinned() for buffer in first)
    for place in (to_device, to_device, torch.clone, to_device):
        old = [
            weakref.ref(state["w"].untyped_storage()) for state in (source, target) if not state["w"].is_cpu
        ]
        source["w"] = place(torch.rand(64))
        with subscriber.stage(publisher.publish().wait()) as staged:
            target["w"] = place(torch.zeros(64).bfloat16())
            assert not any(storage() is not None for storage in old)
            staged.apply()
        assert same_bits(target["w"].cpu(), source["w"].bfloat16().cpu())
        if subscriber.version <= 2:
            assert [it.data_ptr() for it in buffers()] == [it.data_ptr() for it in first]


def follow_changes(store, model: str, target: dict, to_device) -> None:
    """Each version but the first must come as a patch, and give every bit."""
    weights = {name: noise(it.shape, it.dtype, seed) for seed, (name, it) in enumerate(target.items())}
    source = {name: to_device(it) for name, it in weights.items()}
    with NoisePublisher(store, model, source) as publisher, Subscriber(store, model, target) as subscriber:
        for version in range(1, 6):
            step(weights.values(), version)
            source.update({name: to_device(it) for name, it in weights.items()})
            before = {name: it.cpu().clone() for name, it in target.items()}
            with subscriber.stage(publisher.publish().wait()) as staged:
                assert all(same_bits(target[name].cpu(), it) for name, it in before.items())
                if version > 3:
                    target["device"].zero_()
                staged.apply()
            assert all(same_bits(target[name].cpu(), it) for name, it in weights.items())
            share = subscriber.last_read.received_bytes / sum(it.nbytes for it in weights.values())
            assert share >= 1 if version == 1 else share < 0.04


@pytest.mark.parametrize("with_a_host_tensor", [False, True])
def test_host_buffers_are_patched_whatever_is_written_on_the_device(
    store, model, to_device, with_a_host_tensor
):
    target = {"device": to_device(torch.zeros(1024, 1024).bfloat16())}
    if with_a_host_tensor:
        target["host"] = torch.zeros(1024, 1024).bfloat16()
    follow_changes(store, model, target, to_device)


@pytest.mark.gpu
def test_the_callers_own_pinned_tensors_are_patched(store, model):
    zeros = torch.zeros(1024, 1024).bfloat16()
    follow_changes(store, model, {"device": zeros.cuda(), "host": zeros.pin_memory()}, torch.Tensor.cuda)


def test_two_staged_versions_share_the_host_buffers(store, model, to_device):
    source, fused = torch.zeros(4, 4), to_device(torch.zeros(8, 2))
    with NoisePublisher(store, model, {"w": source}) as publisher:
        for value in (1, 2):
            source.fill_(value)
            publisher.publish()
    subscriber = Subscriber(store, model, {"w": Part(fused[4:], (0, 2), (4, 4))})
    with torch.inference_mode(), subscriber.stage(1) as one, subscriber.stage(2) as two:
        assert not fused.any()
        for staged in (one, two, one):
            staged.apply()
            assert fused[4:].eq(staged.version).all() and not fused[:4].any()


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_checkpoints(store, model, to_device):
    saved = {"w": to_device(torch.rand(5, 3)), "step": torch.ones(())}
    loaded = {"w": to_device(torch.zeros(5, 3)), "step": to_device(torch.zeros(()))}
    dcp.save(saved, storage_writer=CheckpointWriter(store, model))
    dcp.load(loaded, storage_reader=CheckpointReader(store, model))
    assert all(same_bits(saved[name].cpu(), loaded[name].cpu()) for name in saved)


@pytest.mark.parametrize("wrap", [lambda it: it, Boxed], ids=["plain", "wrapped"])
def test_overlapping_targets_are_refused_and_interleaved_ones_filled(store, model, to_device, wrap):
    publish(store, model, {"a": torch.full((6,), 1.0), "b": torch.full((6,), 2.0)})
    flat = torch.zeros(12) if wrap is Boxed else to_device(torch.zeros(12))
    for a, b in ((flat[:6], flat[4:10]), (flat[:6], flat[::2]), (flat[:6], flat[6:7].expand(6))):
        with pytest.raises(InvalidArgument, match="overlap"):
            Subscriber(store, model, {"a": wrap(a), "b": wrap(b)}).fetch()
    assert not flat.any()
    Subscriber(store, model, {"a": wrap(flat[::2]), "b": wrap(flat[1::2])}).fetch()
    assert flat.tolist() == [1, 2] * 6


def test_a_device_without_room_for_a_strided_copy_leaves_the_target_alone(
    store, model, to_device, monkeypatch
):
    def run_out(*_arguments, **_keywords):
        raise torch.OutOfMemoryError

    target = {
        "host": torch.zeros(4),
        "a": to_device(torch.zeros(4)),
        "b": to_device(torch.zeros(4, 8))[:, ::2],
    }
    with Subscriber(store, model, target) as subscriber:
        subscriber.fetch(publish(store, model, {name: torch.ones(it.shape) for name, it in target.items()}))
        publish(store, model, {name: torch.zeros(it.shape) for name, it in target.items()})
        with monkeypatch.context() as patch, pytest.raises(torch.OutOfMemoryError):
            patch.setattr(torch.Tensor, "new_empty", run_out)
            subscriber.fetch()
        assert subscriber.version == 1 and all(it.eq(1).all() for it in target.values())


@pytest.mark.parametrize("sizes", [[1, 1152] * 8, [71, 1536, 768] * 8, [513] * 3, [1025], [3, 0, 5]])
def test_pinned_memory_is_at_most_twice_the_tensors(monkeypatch, sizes):
    pinned, empty = [], torch.empty

    def count(length, pin_memory=False, **_):
        pinned.append(1 << (length - 1).bit_length() if pin_memory else 0)
        return empty(length, dtype=torch.uint8, device="meta")

    tensors = [empty(size << 20, dtype=torch.uint8, device="meta") for size in sizes]
    monkeypatch.setattr(torch, "empty", count)
    assert [it.shape for it in _mirrors.Mirrors(tensors).buffers] == [it.shape for it in tensors]
    assert sum(pinned) <= 2 * sum(sizes) << 20


def pinned_like(device: torch.Tensor) -> torch.Tensor:
    host = torch.zeros(device.shape)
    return host.pin_memory() if device.is_cuda else host.as_subclass(simulated_device.PinnedTensor)


def copy_late(target: torch.Tensor, source: torch.Tensor) -> None:
    """Queue a copy that has yet to happen when this returns, on a stream that isn't the current one."""
    if not (target.is_cuda or source.is_cuda):
        simulated_device._queued.append((target.as_subclass(torch.Tensor), source.as_subclass(torch.Tensor)))
        return
    torch.cuda.synchronize()
    with torch.cuda.stream(torch.cuda.Stream()):
        torch.cuda._sleep(BUSY_CYCLES)
        target.copy_(source, non_blocking=True)


def save(store, model: str, state: dict) -> None:
    dcp.save(state, storage_writer=CheckpointWriter(store, model))


SENDS = {
    "publish": publish,
    "generator": lambda store, model, state: publish(store, model, lambda: iter(state.items())),
    "save": save,
    "async_save": lambda store, model, state: dcp.async_save(
        state, storage_writer=CheckpointWriter(store, model)
    ).result(),
}


def hooked(weight: torch.Tensor) -> nn.Module:
    (module := nn.Module()).register_buffer("w", weight)
    module.register_load_state_dict_post_hook(lambda *_: None)
    return module


RECEIVES = {
    "fetch": lambda store, model, weight: Subscriber(store, model, {"w": weight}).fetch(),
    "hooked": lambda store, model, weight: Subscriber(store, model, hooked(weight)).fetch(),
    "load": lambda store, model, weight: dcp.load(
        {"w": weight}, storage_reader=CheckpointReader(store, model)
    ),
}


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("send", SENDS)
def test_a_source_on_the_host_waits_for_its_offloading(store, model, to_device, send):
    host = pinned_like(device := to_device(torch.ones(64)))
    copy_late(host, device)
    SENDS[send](store, model, {"w": host})
    assert store.get(model, "w").all()


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("receive", RECEIVES)
def test_a_target_on_the_host_waits_for_a_pass_that_has_yet_to_read_it(store, model, to_device, receive):
    save(store, model, {"w": torch.ones(64)})
    host = pinned_like(device := to_device(torch.full((64,), 7.0)))
    copy_late(device, host)
    RECEIVES[receive](store, model, host)
    torch.accelerator.synchronize(0)
    assert host.all() and not device.any()


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_sleeping_engines_weights_are_neither_read_nor_written(store, model, engine):
    weight, asleep = engine
    save(store, model, {"w": torch.ones(weight.shape)})
    calls = [(it, {"w": weight}) for it in SENDS.values()] + [(it, weight) for it in RECEIVES.values()]
    with Subscriber(store, model, {"w": weight}, mirror=True) as subscriber:
        with asleep():
            for call, given in calls:
                with pytest.raises((InvalidArgument, dcp.CheckpointException), match="wake the engine"):
                    call(store, model, given)
            staged = subscriber.stage()
        assert not weight.any() and staged.apply() == 1 and weight.all()


@pytest.mark.parametrize("backend", ["cuda:gloo", pytest.param("nccl", marks=pytest.mark.gpu)])
def test_a_lora_is_merged_from_shards_on_the_host_without_a_back_end_for_it(store, model, tmp_path, backend):
    dist.init_process_group(backend, f"file://{tmp_path}/world", rank=0, world_size=1)
    try:
        config = peft.LoraConfig(target_modules=["0"], init_lora_weights=False)
        trainer = peft.get_peft_model(nn.Sequential(nn.Linear(8, 8, bias=False)), config)
        expected = trainer(torch.eye(8)).detach().t()
        if backend == "nccl":
            fully_shard(trainer.cuda(), offload_policy=CPUOffloadPolicy())
        else:
            fully_shard(trainer, mesh=dist.DeviceMesh.from_group(dist.group.WORLD, "cpu"))
        publish(store, model, trainer, merge_lora=True)
        torch.testing.assert_close(torch.from_numpy(store.get(model, "0.weight")), expected)
    finally:
        dist.destroy_process_group()


@pytest.mark.gpu
def test_copies_are_ordered_after_the_current_stream(store, model):
    source, target = torch.zeros(1 << 20, device="cuda"), torch.zeros(1 << 20, device="cuda")
    publisher, subscriber = (
        NoisePublisher(store, model, {"w": source}),
        Subscriber(store, model, {"w": target}),
    )
    torch.cuda.synchronize()
    for value in (1, 2, 3):
        with torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda._sleep(BUSY_CYCLES)
            source.fill_(value)
            commit = publisher.publish()
        source.fill_(-1)
        with subscriber.stage(commit.wait()) as staged, torch.cuda.stream(torch.cuda.Stream()):
            torch.cuda._sleep(BUSY_CYCLES)
            before = target.clone()
            staged.apply()
        assert target.eq(value).all() and before.eq(value - 1).all()


@pytest.mark.gpu
def test_fsdp2_over_nccl(store, model, tmp_path):
    dist.init_process_group("nccl", f"file://{tmp_path}/world", rank=0, world_size=1)
    try:
        trainer, worker = (fully_shard(nn.Linear(64, 33).cuda()) for _ in range(2))
        with NoisePublisher(store, model, trainer) as publisher:
            Subscriber(store, model, worker, group=dist.group.WORLD).fetch(publisher.publish().wait())
        assert same_bits(worker.weight.full_tensor().cpu(), trainer.weight.full_tensor().cpu())
    finally:
        dist.destroy_process_group()


@pytest.mark.parametrize("way", ["staged", "cast", "voted", "voted with a host tensor"])
def test_a_bit_that_flips_in_a_waiting_host_buffer_reaches_no_tensor(store, model, to_device, way):
    source = {name: torch.rand(1 << 16) for name in ("w", "other")}
    target = {name: to_device(it.bfloat16() if way == "cast" else it) for name, it in source.items()}
    if "host" in way:
        target["other"] = source["other"].clone()
    with (
        NoisePublisher(store, model, source) as publisher,
        Subscriber(store, model, target, cast=True) as ours,
    ):

        def flip() -> None:
            ours._target._open[1]._mirrors.buffers[0].view(torch.uint8)[1001] ^= 4

        # The second version comes as patches. After four dense ones, the reader keeps no sums.
        for stride in (1, 100, 1, 1, 1, 1):
            for weights in source.values():
                weights[::stride] = torch.rand(weights[::stride].shape)
            with ours.stage(publisher.publish().wait()) as staged:
                if "voted" in way:
                    look = ours._target.check(staged._staged, None)
                    checked = ours._target.check_tensors(look, staged._staged, None)
                    flip()
                    ours._target.apply(look, staged._staged, checked, has_voted=True)
                else:
                    flip()
                    staged.apply()
            assert all(same_bits(it.cpu(), source[name].to(it.dtype)) for name, it in target.items())
