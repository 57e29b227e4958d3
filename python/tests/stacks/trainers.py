"""Two ranks of a trainer, for a `Pair`."""

import math
import time
from datetime import timedelta
from functools import cached_property
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, init_device_mesh
from vllm.distributed.weight_transfer import HTTPVLLMWeightSyncClient, WeightTransferTrainerFactory
from vllm.distributed.weight_transfer.base import ModuleSource, ParamMeta, Shard, WeightSource

import reshard
from reshard.vllm.trainer import ReshardTrainerInitInfo

from .models import llama

#: A timeout that ranks which have just met can keep on a busy machine.
HASTY_S = 8


def join(rank: int, meeting) -> None:
    dist.init_process_group("gloo", f"file://{meeting}", rank=rank, world_size=2)


def sharded(rank: int, seed: int) -> ModuleSource:
    return ModuleSource(fully_shard(llama(seed), mesh=init_device_mesh("cpu", (2,))))


def counting(rank: int, seed: int) -> ModuleSource:
    """It has a buffer that vLLM's model lacks, and in which the ranks differ."""
    module = llama(seed)
    module.register_buffer("tokens_seen", torch.tensor(100 + rank))
    return ModuleSource(module)


class Whole(WeightSource):
    """Every rank has every tensor."""

    def __init__(self, rank: int, seed: int) -> None:
        self.rank, self.tensors = rank, dict(llama(seed).requires_grad_(False).named_parameters())

    @cached_property
    def metadata(self):
        return [ParamMeta(name, it.dtype, it.shape) for name, it in self.tensors.items()]

    def iter_full(self):
        yield from ((name, it.clone()) for name, it in self.tensors.items())


class Columns(Whole):
    """Each rank has half of each tensor's last axis, and rank 1 has the first half."""

    @cached_property
    def metadata(self):
        return [
            ParamMeta(name, it.dtype, it.shape, owners=(1, 0), placements=(Shard(it.ndim - 1),))
            for name, it in self.tensors.items()
        ]

    def iter_local(self):
        yield from ((name, it.chunk(2, -1)[1 - self.rank]) for name, it in self.tensors.items())


class Stages(Whole):
    """Each rank has every other tensor."""

    @cached_property
    def metadata(self):
        pairs = enumerate(self.tensors.items())
        return [ParamMeta(name, it.dtype, it.shape, owners=(index % 2,)) for index, (name, it) in pairs]

    def iter_full(self):
        yield from ((name, self.tensors[name]) for name in self.owned_names(self.rank))


def engine(rank: int, url: str, name: str, source, url_of_cluster: str | None = None, timeout=None, **more):
    init = ReshardTrainerInitInfo(name, url_of_cluster, timeout, rank=rank, **more)
    return WeightTransferTrainerFactory.trainer_init(
        init, client=HTTPVLLMWeightSyncClient(url), source=source
    )


def send(rank: int, url: str, name: str, make_source, seed: int) -> int:
    with mock.patch.object(DTensor, "full_tensor", side_effect=AssertionError("a tensor was gathered")):
        sender = engine(rank, url, name, make_source(rank, seed))
        try:
            return sender.send_weights()
        finally:
            sender.shutdown()


def send_after_a_forward_pass(rank: int, url: str, name: str, seed: int) -> None:
    """FSDP2 leaves the root's parameters gathered after one."""
    source = sharded(rank, seed)
    sender = engine(rank, url, name, source)
    sender.send_weights()
    with torch.no_grad():
        source._module(torch.tensor([[5, 17]]))
    sender.send_weights()
    sender.shutdown()


def send_after_failures(rank: int, url: str, name: str, seed: int) -> list[str]:
    """Fails in one rank's source and then in the call to vLLM, and sends at last. Returns the errors."""
    source = Whole(rank, seed)
    sender, errors = engine(rank, url, name, source), []
    sender.send_weights()
    faults = [(1, source, "iter_full"), (0, sender.client, "update_weights")]
    for culprit, owner, method in faults:
        original = getattr(owner, method)
        with mock.patch.object(owner, method, side_effect=OSError(method) if rank == culprit else original):
            try:
                sender.send_weights()
            except Exception as error:
                errors.append(str(error))
    source.tensors = Whole(rank, seed + 1).tensors
    sender.send_weights()
    sender.shutdown()
    return errors


def send_after_changes(rank: int, url: str, name: str, seed: int) -> list[int]:
    """The module is sharded, and then cast. All have one step, as evaluations around no training do."""
    module = llama(seed)
    sender = engine(rank, url, name, module)
    versions = [sender.send_weights(7)]
    fully_shard(module, mesh=init_device_mesh("cpu", (2,)))
    versions.append(sender.send_weights(7))
    module.to(torch.float32 if module.dtype == torch.bfloat16 else torch.bfloat16)
    versions.append(sender.send_weights(7))
    sender.shutdown()
    return versions


def send_after_a_parameter_becomes_a_buffer(rank: int, url: str, name: str, seed: int) -> None:
    """vLLM has no place for it, so the parameter is only published. The ranks then differ in the buffer."""
    module = llama(seed)
    module.tokens_seen = torch.nn.Parameter(torch.zeros(()))
    sender = engine(rank, url, name, ModuleSource(module))
    sender._commit(None)
    del module.tokens_seen
    module.register_buffer("tokens_seen", torch.tensor(100.0 + rank))
    sender.send_weights()
    sender.shutdown()


def send_with_a_late_rank(rank: int, url: str, name: str, seed: int) -> None:
    """One rank comes only once the other has given up: before a first send, a later one, and a load."""
    sender = engine(rank, url, name, llama(seed))
    aside = dist.new_group(timeout=timedelta(seconds=60))
    for late, before in [(1, lambda: None), (1, sender.send_weights), (0, sender.stage_weights)]:
        before()
        with mock.patch.object(sender._init, "timeout", 2):
            if rank == late:
                dist.barrier(aside)
            with pytest.raises(reshard.Timeout):
                sender.send_weights()
            if rank != late:
                dist.barrier(aside)
    sender.send_weights()
    sender.shutdown()


def send_behind_saves(rank: int, url: str, name: str, seed: int, folder) -> None:
    """Each save outlasts the timeout. TRL and verl make their engine within their first sync."""

    class SlowDisk(dcp.FileSystemWriter):
        def write_data(self, *arguments):
            time.sleep(2 * HASTY_S)
            return super().write_data(*arguments)

    def behind_a_save(call):
        saving = dcp.async_save({"w": torch.ones(2)}, storage_writer=SlowDisk(folder))
        try:
            return call()
        finally:
            saving.result()

    dist.barrier()
    sender = behind_a_save(lambda: engine(rank, url, name, llama(seed), timeout=HASTY_S))
    meet = sender._publishing.meet

    def hastily(*arguments):
        with mock.patch.object(sender._init, "timeout", HASTY_S):
            return meet(*arguments)

    sender._init.timeout = None
    with mock.patch.object(sender._publishing, "meet", hastily):
        behind_a_save(sender.send_weights)
    sender.shutdown()


def send_without_a_limit(rank: int, url: str, name: str, seed: int) -> None:
    sender = engine(rank, url, name, llama(seed), timeout=math.inf)
    sender.send_weights()
    sender.shutdown()
