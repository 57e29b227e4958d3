"""vLLM's `WeightSource`, as a source for a `Publisher`."""

from __future__ import annotations

import math
from collections.abc import Collection, Iterator
from typing import Any

import torch
from torch.distributed.tensor import DTensor
from vllm.distributed.weight_transfer.base import ModuleSource, ParamMeta, Shard, WeightSource

from reshard._torch.tensors import names as _names
from reshard._torch.tensors.fsdp import at_rest
from reshard._torch.tensors.modules import persistent_buffers
from reshard._torch.tensors.state import Chosen
from reshard.torch import Part


def module_of(source: Any) -> torch.nn.Module | None:
    """The module whose buffers are published with this source, if any."""
    found = source._module if type(source) is ModuleSource else source
    return found if isinstance(found, torch.nn.Module) else None


def whole_buffers(source: Any) -> set[str]:
    """A `ModuleSource`'s buffers that aren't sharded. Ranks may differ in them, as they do under DDP."""
    buffers = persistent_buffers(source._module) if type(source) is ModuleSource else {}
    return {name for name, it in buffers.items() if not isinstance(it, DTensor)}


def publishable(source: Any, rank: int, of_others: Collection[str] = (), renames: bool = False) -> Any:
    """This rank's boxes of a `WeightSource`. Any other source is one that a `Publisher` takes as it is.

    `of_others` are the buffers of a `ModuleSource` that another rank publishes. With `renames`, the
    publisher is also told its module, which knows the checkpoint's names.
    """
    if type(source) is ModuleSource:
        # Its own iterators gather, and reshard can read any DTensor where it lies.
        def tensors() -> dict[str, torch.Tensor]:
            found = _parameters_and_buffers(at_rest(source._module), of_others)
            if renames:
                return Chosen(source._module, {_names.state_key(name): it for name, it in found.items()})
            return {bare: found[name] for name, bare in _names.unwrapped(found, source._module).items()}

        return tensors
    if not isinstance(source, WeightSource):
        return source
    metas = {meta.name: meta for meta in source.metadata}
    # A subclass of ModuleSource that changes only what `iter_full` gives means that, and not the parameters.
    methods = (
        name for kind in type(source).__mro__ for name in ("iter_local", "iter_full") if name in vars(kind)
    )
    local = next(methods) == "iter_local"

    def boxes() -> Iterator[tuple[str, torch.Tensor | Part]]:
        for name, tensor in source.iter_local() if local else source.iter_full():
            meta = metas[name]
            is_piece = local and meta.placements
            yield (
                name,
                Part(tensor, _offset(meta, meta.owners.index(rank)), meta.shape) if is_piece else tensor,
            )

    return boxes


def _parameters_and_buffers(module: torch.nn.Module, left_out: Collection[str]) -> dict[str, torch.Tensor]:
    """`ModuleSource` itself gives no buffers, and an engine needs those that its checkpoint has."""
    buffers = {name: it for name, it in persistent_buffers(module).items() if name not in left_out}
    return {**dict(module.named_parameters()), **buffers}


def _offset(meta: ParamMeta, index: int) -> list[int]:
    """Where the piece of the owner at `index` of the mesh starts. Axes are cut as `torch.chunk` does."""
    offset, size = [0] * len(meta.shape), list(meta.shape)
    for axis, placement in enumerate(meta.placements):
        if isinstance(placement, Shard):
            place = index // math.prod(meta.mesh_shape[axis + 1 :]) % meta.mesh_shape[axis]
            length = size[placement.dim]
            step = -(-length // meta.mesh_shape[axis])
            start = min(place * step, length)
            offset[placement.dim] += start
            size[placement.dim] = min(step, length - start)
    return offset
