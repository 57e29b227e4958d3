"""On Blackwell, SGLang packs the scales of FP8 blocks for DeepGEMM. Its own updates don't unpack them."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from sglang.srt.layers.quantization import fp8_utils

import reshard

#: The only blocks whose scales it packs in a linear layer.
BLOCK = 128


def unpack(model: torch.nn.Module) -> list[tuple[Any, Any, torch.Tensor]]:
    """Make room for a checkpoint's scales. Return each such weight, its scales and their packed memory."""
    layers = (
        (path, it) for path, it in model.named_modules() if getattr(it, "quant_method", None) is not None
    )
    found: list[tuple[Any, Any, torch.Tensor]] = []
    for path, layer in layers:
        for name, scales in layer.named_parameters(recurse=False):
            if scales.dtype != torch.int32 or not getattr(scales, "format_ue8m0", False):
                continue
            if name not in ("weight_scale", "weight_scale_inv"):
                raise reshard.InvalidArgument(
                    f"SGLang has packed the scales {f'{path}.{name}'!r} for its runner of experts, and can't "
                    "load others; serve with --moe-runner-backend triton"
                )
            found.append((layer.weight, scales, scales.data))
    for weight, it, _ in found:
        grid = [-(-length // BLOCK) for length in weight.shape]
        it.data, it.format_ue8m0 = torch.ones(grid, dtype=torch.float32, device=it.device), False
    return found


@contextlib.contextmanager
def unpacked(model: torch.nn.Module) -> Iterator[None]:
    """Pack what the block loads as a cold start does, but into the memory that captured graphs read."""
    found = unpack(model)
    try:
        yield
    finally:
        for weight, scales, packed in found:
            new_weight, new_scales = fp8_utils.requant_weight_ue8m0(weight.data, scales.data, [BLOCK, BLOCK])
            weight.data.copy_(new_weight)
            scales.data, scales.format_ue8m0 = packed.copy_(new_scales), True
