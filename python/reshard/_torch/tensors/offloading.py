"""Telling a tensor that is offloaded from one that has a new shape."""

from __future__ import annotations

from collections.abc import Collection, Iterable

import torch

from reshard import InvalidArgument

from .state import Scan


def refuse_offloaded(tensors: Iterable[tuple[str, torch.Tensor]], had_elements: Collection[str]) -> None:
    """Refuse a tensor whose data has been swapped for an empty stand-in."""
    for name, tensor in tensors:
        # DeepSpeed's stand-ins get advice of their own.
        if name in had_elements and tensor.shape == (0,) and not hasattr(tensor, "ds_id"):
            raise InvalidArgument(
                f"tensor {name!r}: its data has been swapped for an empty tensor, as offloading does; "
                "load it again before this call. Only a Subscriber with mirror=True can stage without it"
            )


def named(scan: Scan) -> Iterable[tuple[str, torch.Tensor]]:
    return zip((name for name, *_ in scan.fingerprint), scan.tensors, strict=True)


def with_elements(tensors: Iterable[tuple[str, torch.Tensor]]) -> set[str]:
    return {name for name, tensor in tensors if not torch.nn.parameter.is_lazy(tensor) and tensor.numel()}
