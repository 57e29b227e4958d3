"""Refusing a target whose tensors share memory, where the core sees only their stand-ins."""

from __future__ import annotations

from collections.abc import Iterable

import torch
from torch.nn.parameter import is_lazy

from reshard import _native

from ._values import backing, storages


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
    for start, end in sorted(_span(it) for it in inner if _may_be_mapped(it)):
        if spans and start <= spans[-1][1]:
            spans[-1] = spans[-1][0], max(spans[-1][1], end)
        else:
            spans.append((start, end))
    if spans:
        _native.refuse_mapped_twice(spans)


def _may_be_mapped(tensor: torch.Tensor) -> bool:
    """Asking the kernel is slow, and torch's own allocator maps no file."""
    is_foreign = (it.is_shared() or not it.resizable() for it in storages(tensor))
    return tensor.is_cpu and tensor.numel() > 0 and any(is_foreign)


def _span(tensor: torch.Tensor) -> tuple[int, int]:
    last = sum((length - 1) * stride for length, stride in zip(tensor.shape, tensor.stride(), strict=True))
    return tensor.data_ptr(), tensor.data_ptr() + (last + 1) * tensor.element_size()
