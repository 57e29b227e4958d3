"""Tensors on a CUDA device. These are skipped where there is none."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch import nn
from torch.distributed.fsdp import fully_shard

from reshard.torch import CheckpointReader, CheckpointWriter, Part, Publisher, Subscriber, _host, iter_weights

from .ranks import noise, same_bits

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")

#: Keeps a stream busy for about half a second, so that a copy which doesn't wait for it goes wrong.
BUSY_CYCLES = 1_000_000_000


@pytest.mark.parametrize("with_a_host_tensor", [False, True])
def test_every_bit_arrives(store, model, monkeypatch, with_a_host_tensor):
    monkeypatch.setattr(_host, "BLOCK_BYTES", 1 << 16)
    dtypes = [
        torch.float64,
        torch.float32,
        torch.bfloat16,
        torch.float16,
        torch.float8_e4m3fn,
        torch.int8,
        torch.bool,
    ]
    shapes = [(), (0, 4), (3,), (257, 129)]
    source = {f"{dtype}{shape}": noise(shape, dtype, 1).cuda().t() for dtype in dtypes for shape in shapes}
    target = {
        name: torch.empty(*it.shape, 2, dtype=it.dtype, device="cuda")[..., 0] for name, it in source.items()
    }
    if with_a_host_tensor:
        source["host"], target["host"] = torch.ones(5), torch.zeros(5)
    with Publisher(store, model, source) as publisher, Subscriber(store, model, target) as subscriber:
        subscriber.fetch(publisher.publish().wait())
    assert all(same_bits(source[name].cpu(), target[name].cpu()) for name in source)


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


def test_host_buffers_are_pinned_and_reused_and_offloading_frees_the_device(store, model):
    trainer, worker = nn.Linear(1024, 1024).cuda(), nn.Linear(1024, 1024).cuda().bfloat16()
    publisher = Publisher(store, model, trainer, store_as=torch.bfloat16)
    subscriber = Subscriber(store, model, worker)

    def buffers() -> list[torch.Tensor]:
        return [
            shard.array
            for binding in (publisher._binding, subscriber._target._open[1])
            for shard in binding.shards
        ]

    first, size = buffers(), sum(it.nbytes for module in (trainer, worker) for it in module.parameters())
    assert all(buffer.is_pinned() for buffer in first)
    for device in ("cuda", "cuda", "cpu", "cuda"):
        trainer.to(device), worker.to(device)
        nn.init.normal_(trainer.weight)
        subscriber.fetch(publisher.publish().wait())
        assert same_bits(worker.weight.cpu(), trainer.weight.bfloat16().cpu())
        if subscriber.version <= 2:
            assert [it.data_ptr() for it in buffers()] == [it.data_ptr() for it in first]
        before = torch.cuda.memory_allocated()
        trainer.cpu(), worker.cpu()
        assert before - torch.cuda.memory_allocated() >= (size if device == "cuda" else 0)


def test_two_staged_versions_share_the_host_buffers(store, model):
    source, fused = torch.zeros(4, 4), torch.zeros(8, 2, device="cuda")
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


def test_fsdp2_and_checkpoints_over_nccl(store, model, tmp_path):
    dist.init_process_group("nccl", f"file://{tmp_path}/world", rank=0, world_size=1)
    try:
        trainer, worker, resumed = (fully_shard(nn.Linear(64, 33).cuda()) for _ in range(3))
        with Publisher(store, model, trainer) as publisher:
            Subscriber(store, model, worker, group=dist.group.WORLD).fetch(publisher.publish().wait())
        dcp.save(worker.state_dict(), storage_writer=CheckpointWriter(store, model))
        dcp.load(resumed.state_dict(), storage_reader=CheckpointReader(store, model))
        expected = trainer.weight.full_tensor().cpu()
        assert same_bits(resumed.weight.full_tensor().cpu(), expected)
        assert same_bits(dict(iter_weights(store, model))["weight"], expected)
    finally:
        dist.destroy_process_group()
