"""What vLLM lacks to compute with parallel experts on CPUs. None of it touches how weights are loaded.

Its kernel takes an expert's global number for its local one, and its communicator has no uneven collectives.
"""

import torch
import torch.distributed as dist
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.model_executor.layers.fused_moe.experts.cpu_moe import CPUUnquantizedExperts

_apply = CPUUnquantizedExperts.apply


class Extension:
    """`--worker-extension-cls` has each worker import this module."""


def _apply_own(self, *, topk_ids, topk_weights, expert_map, **rest):
    own = expert_map[topk_ids]
    _apply(self, topk_ids=own.clamp(min=0), topk_weights=topk_weights * (own >= 0), expert_map=None, **rest)


def _all_gatherv(self, tensors, dim, sizes):
    ranks = [None] * self.world_size
    dist.all_gather_object(ranks, tensors, self.cpu_group)
    return [torch.cat(parts, dim) for parts in zip(*ranks, strict=True)]


def _reduce_scatterv(self, tensor, dim, sizes):
    dist.all_reduce(total := tensor.clone(), group=self.cpu_group)
    return total.split(sizes, dim)[self.rank_in_group]


CPUUnquantizedExperts.apply = _apply_own
CpuCommunicator.all_gatherv, CpuCommunicator.reduce_scatterv = _all_gatherv, _reduce_scatterv
