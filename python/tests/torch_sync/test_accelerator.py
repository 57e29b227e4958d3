"""Tensors on an accelerator: a simulated one everywhere, and a CUDA device where there is one."""

import weakref

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.fsdp import fully_shard

from reshard.torch import CheckpointReader, CheckpointWriter, Part, Publisher, Subscriber, _mirrors

from . import simulated_device
from .ranks import noise, same_bits
from .test_patching import step

#: Keeps a stream busy for about half a second, so that a copy which doesn't wait for it goes wrong.
BUSY_CYCLES = 1_000_000_000


@pytest.fixture(params=["simulated", pytest.param("cuda", marks=pytest.mark.gpu)])
def to_device(request, monkeypatch):
    if request.param == "cuda":
        return torch.Tensor.cuda
    simulated_device.install(monkeypatch)
    return simulated_device.to_device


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
    with Publisher(store, model, source) as publisher:
        publisher.publish()
    with Subscriber(store, model, target) as subscriber, subscriber.stage() as staged:
        assert not (with_a_host_tensor and target["host"].any())
        staged.apply()
    assert all(same_bits(source[name].cpu(), target[name].cpu()) for name in source)


def test_host_buffers_are_reused_and_device_memory_is_let_go(store, model, to_device):
    source, target = {"w": to_device(torch.zeros(64))}, {"w": to_device(torch.zeros(64).bfloat16())}
    publisher = Publisher(store, model, source, store_as=torch.bfloat16)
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
    with Publisher(store, model, source) as publisher, Subscriber(store, model, target) as subscriber:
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
    with Publisher(store, model, {"w": source}) as publisher:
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


@pytest.mark.gpu
def test_copies_are_ordered_after_the_current_stream(store, model):
    source, target = torch.zeros(1 << 20, device="cuda"), torch.zeros(1 << 20, device="cuda")
    publisher, subscriber = Publisher(store, model, {"w": source}), Subscriber(store, model, {"w": target})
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
        with Publisher(store, model, trainer) as publisher:
            Subscriber(store, model, worker, group=dist.group.WORLD).fetch(publisher.publish().wait())
        assert same_bits(worker.weight.full_tensor().cpu(), trainer.weight.full_tensor().cpu())
    finally:
        dist.destroy_process_group()
