"""Refusing a target whose tensors share memory, where the core sees only their stand-ins."""

from __future__ import annotations

from collections.abc import Iterable

import torch
from torch.nn.parameter import is_lazy

from reshard import InvalidArgument, _native

from .values import backing, storages


def refuse_overlap(tensors: Iterable[tuple[str, torch.Tensor]]) -> None:
    """Refuse tensors of which any two elements share a byte."""
    by_device: dict[torch.device, list[tuple[str, int, list[int], list[int]]]] = {}
    for name, tensor in tensors:
        # A wrapper may share its other parts, such as a scale, with its like.
        for inner in (it for it in backing(tensor) if it.shape == tensor.shape and it.numel()):
            size, strides = inner.element_size(), [it * inner.element_size() for it in inner.stride()]
            in_bytes = name, inner.data_ptr(), [*inner.shape, size], [*strides, 1]
            by_device.setdefault(inner.device, []).append(in_bytes)
    for of_device in by_device.values():
        _native.refuse_overlap(of_device)


def refuse_mapped_twice(tensors: Iterable[torch.Tensor]) -> None:
    """Refuse tensors that have one byte of a file at two addresses."""
    inner = (it for tensor in tensors if not is_lazy(tensor) for it in backing(tensor))
    spans: list[tuple[int, int]] = []
    for start, end in sorted(_span(it) for it in inner if it.is_cpu and is_foreign(it)):
        if spans and start <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(spans[-1][1], end)
        else:
            spans.append((start, end))
    if spans:
        _native.refuse_mapped_twice(spans)


def is_foreign(tensor: torch.Tensor) -> bool:
    """Whether its memory may have other addresses too. torch's own allocator maps nothing twice."""
    # torch calls all of a GPU's memory shared.
    kinds = (not it.resizable() or (tensor.is_cpu and it.is_shared()) for it in storages(tensor))
    return any(kinds) and tensor.numel() > 0


def overwritten(name: str) -> InvalidArgument:
    """Nobody lists a device's mappings, so there the tensors are read back."""
    return InvalidArgument(
        f"tensor {name!r} didn't keep the values that it was given, so the target holds no version: its "
        "memory is mapped twice, or another process wrote it; give each tensor memory of its own"
    )


def _span(tensor: torch.Tensor) -> tuple[int, int]:
    last = sum((length - 1) * stride for length, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.data_ptr(), tensor.data_ptr() + (last + 1) * tensor.element_size()
