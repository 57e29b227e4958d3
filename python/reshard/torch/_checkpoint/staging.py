"""The copy of a state dict that an asynchronous save works from."""

from __future__ import annotations

import io
from collections.abc import Callable
from typing import Any

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed._shard.sharded_tensor.api import ShardedTensor
from torch.distributed.checkpoint._state_dict_stager import StateDictStager
from torch.distributed.tensor import DTensor

from .._values import is_direct, is_wrapper
from .items import has_no_memory, is_dense, naming, pickled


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
        if is_wrapper(x) or not is_dense(x):
            # Whatever torch's file back end can save survives this, with its class and attributes.
            return torch.load(io.BytesIO(pickled(x)), map_location="cpu", weights_only=False)
        if not is_direct(x):
            return x.resolve_conj().resolve_neg().cpu()
        return super()._offload_tensor(x, memo, non_blocking)  # type: ignore[no-untyped-call]

    def _copy_sharded(self, tensor: ShardedTensor, memo: dict[int, Any]) -> ShardedTensor:
        """Its constructors make collective calls, or refuse shards that have left their device."""
        twin = ShardedTensor._make_wrapper_subclass(type(tensor), tensor.size(), dtype=tensor.dtype)
        vars(twin).update(vars(tensor), _local_shards=self.copy(tensor.local_shards(), memo))
        return twin


class Announced:
    """Stands in for one value of a staged state dict, and tells which thread has come to save it.

    torch asks it for its `state_dict` in a saving thread, or pickles it there for the saving process.
    """

    def __init__(self, value: Any, arrive: Callable[[bool], None]) -> None:
        """`arrive` is told whether the save is on its way to another process."""
        self._value, self._arrive = value, arrive

    def state_dict(self) -> Any:
        self._arrive(False)
        return self._value

    def load_state_dict(self, state_dict: Any) -> None:
        self._value = state_dict

    def __reduce__(self) -> tuple[Any, ...]:
        self._arrive(True)
        return _itself, (self._value,)


def _itself(value: Any) -> Any:
    return value
