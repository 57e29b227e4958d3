"""The copy of a state dict that an asynchronous save works from."""

from __future__ import annotations

import io
import pickle
from typing import Any

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed._shard.sharded_tensor.api import ShardedTensor
from torch.distributed.checkpoint._state_dict_stager import StateDictStager
from torch.distributed.tensor import DTensor

from reshard._torch.device.devices import make_ready
from reshard._torch.tensors.values import is_direct, is_wrapper

from .items import has_no_memory, is_dense, naming, pickled

#: With these a plain tensor is a shard, and not a replica: torch's `CheckpointableTensor`.
SHARDING_ATTRIBUTES = ("global_shape", "global_offsets", "local_offsets", "local_sizes")


def snapshot(state_dict: dict[str, Any]) -> dict[str, Any]:
    """A deep copy whose tensors are in host memory."""
    stager = _Stager()
    # With one memo, tensors that share memory are copied once, whatever keys they are under.
    memo: dict[int, Any] = {}
    try:
        copies = {}
        for key, value in state_dict.items():
            with naming(key, "be copied for an asynchronous save"):
                copies[key] = stager.copy(value, memo)
        return copies
    finally:
        stager.close()  # type: ignore[no-untyped-call]


class _Stager(StateDictStager):
    """torch's stager copies a tensor's storage, which is right only if that holds the values."""

    def copy(self, value: Any, memo: dict[int, Any]) -> Any:
        return self.deepcopy_with_tensor_offload(value, memo)  # type: ignore[no-untyped-call]

    def _offload_tensor(self, x: torch.Tensor, memo: dict[int, Any], non_blocking: bool = False) -> Any:
        copy = self._copy_tensor(x, memo, non_blocking)
        copy_sharding(sharding_of(x), copy)
        return copy

    def _copy_tensor(self, x: torch.Tensor, memo: dict[int, Any], non_blocking: bool) -> Any:
        if isinstance(x, AsyncCollectiveTensor):
            x = x.wait()
        if isinstance(x, DTensor):
            local = self.copy(x._local_tensor, memo)
            return DTensor(local, x._spec, requires_grad=False)
        if isinstance(x, ShardedTensor):
            return self._copy_sharded(x, memo)
        if has_no_memory(x):
            # The save refuses it by its full name, and on every rank.
            return torch.empty_like(x, device="meta")
        make_ready([x])
        if is_wrapper(x) or not is_dense(x):
            # Whatever torch's file back end can save survives this, with its class and attributes.
            return torch.load(io.BytesIO(pickled(x)), map_location="cpu", weights_only=False)
        if not is_direct(x):
            return x.resolve_conj().resolve_neg().cpu()
        return super()._offload_tensor(x, memo, non_blocking)  # type: ignore[no-untyped-call]

    def _copy_sharded(self, tensor: ShardedTensor, memo: dict[int, Any]) -> ShardedTensor:
        """Its constructors make collective calls, or refuse shards that have left their device."""
        clone = ShardedTensor._make_wrapper_subclass(type(tensor), tensor.size(), dtype=tensor.dtype)
        vars(clone).update(vars(tensor), _local_shards=self.copy(tensor.local_shards(), memo))
        return clone


class _TensorFinder(pickle.Pickler):
    """Walks any object that could be saved, and copies none of its tensors."""

    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        self.tensors: list[torch.Tensor] = []

    def persistent_id(self, value: object) -> int | None:
        if not isinstance(value, torch.Tensor):
            return None
        self.tensors.append(value)
        return 0


def tensors_in(value: object) -> list[torch.Tensor] | None:
    """The tensors anywhere inside a value, or None if it can't be looked into."""
    finder = _TensorFinder()
    try:
        finder.dump(value)
    except Exception:  # Pickling raises whatever the value's own code does.
        return None
    return finder.tensors


def is_plain_memory(value: object) -> bool:
    """Whether a copy of its tensors' storages is a copy of their values."""
    if (tensors := tensors_in(value)) is None:
        return False
    locals_ = (it._local_tensor if isinstance(it, DTensor) else it for it in tensors)
    return all(
        is_dense(it) and is_direct(it) and not (has_no_memory(it) or sharding_of(it)) for it in locals_
    )


def sharding_of(tensor: torch.Tensor) -> dict[str, Any]:
    return {name: getattr(tensor, name) for name in SHARDING_ATTRIBUTES if hasattr(tensor, name)}


def copy_sharding(sharding: dict[str, Any], tensor: torch.Tensor) -> None:
    for name, value in sharding.items():
        if not hasattr(tensor, name):
            setattr(tensor, name, value)
