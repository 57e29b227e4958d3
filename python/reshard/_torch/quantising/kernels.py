"""The arithmetic. It is plain torch and exact, so every device gives the same bits."""

from __future__ import annotations

from typing import NamedTuple

import torch

from .scheme import Scheme

FP8 = torch.float8_e4m3fn
LARGEST = torch.finfo(FP8).max
#: Of f32, whose exponent field is also the format of a scale in MXFP8.
BIAS, MANTISSA_BITS, NOT_A_NUMBER = 127, 23, 255


class Span(NamedTuple):
    """How a box lies in the blocks of one axis. Padded, it has an equally long run in each."""

    blocks: int
    before: int
    size: int
    after: int

    @classmethod
    def of(cls, start: int, size: int, step: int) -> Span:
        first = min(size, step - start % step)
        # A rank that has a few rows of a block pads them only to its longest run, not to the block.
        run, count = max(first, min(size - first, step)), 1 + -(-(size - first) // step)
        return cls(count, run - first, size, (count - 1) * run - (size - first))


def in_blocks(values: torch.Tensor, rows: Span, columns: Span) -> torch.Tensor:
    """(..., rows, columns) as (..., blocks, rows of one, blocks, columns of one)."""
    if any(padding := (columns.before, columns.after, rows.before, rows.after)):
        values = torch.nn.functional.pad(values, padding)
    return torch.unflatten(torch.unflatten(values, -1, (columns.blocks, -1)), -3, (rows.blocks, -1))


def maxima_of(blocks: torch.Tensor) -> torch.Tensor:
    """Each block's largest magnitude, as the bits of an f32. As integers they keep their order, NaN last."""
    return blocks.abs().amax(-1).amax(-2).float().abs().view(torch.int32)


def quantise(blocks: torch.Tensor, maxima: torch.Tensor, scheme: Scheme) -> tuple[torch.Tensor, torch.Tensor]:
    """The blocks in FP8's range, and their scales."""
    # CUDA would multiply by the reciprocal of a Python number, which rounds otherwise.
    scales = maxima.view(torch.float32) / maxima.new_full((), LARGEST, dtype=torch.float32)
    if scheme.in_powers_of_two:
        fractions, exponents = torch.frexp(scales)
        exponents = (exponents - (fractions == 0.5).int()).masked_fill(scales == 0, -BIAS)
        exponents = exponents.clamp(min=-BIAS if scheme.scale_dtype == torch.uint8 else 1 - BIAS)
        is_broken = ~scales.isfinite()
        scaled = blocks * power_of_two(-exponents).masked_fill(is_broken, torch.nan)[..., None, :, None]
        if scheme.scale_dtype == torch.uint8:
            scales = (exponents + BIAS).masked_fill(is_broken, NOT_A_NUMBER)
        else:
            scales = power_of_two(exponents).masked_fill(is_broken, torch.nan)
    else:
        scales = scales.masked_fill(scales == 0, torch.finfo(torch.float32).eps)
        scaled = blocks / scales[..., None, :, None]
    return scaled.clamp_(-LARGEST, LARGEST), scales


def without_padding(blocks: torch.Tensor, rows: Span, columns: Span) -> torch.Tensor:
    """It undoes `in_blocks`."""
    padded = blocks.flatten(-2).flatten(-3, -2)
    return padded.narrow(-2, rows.before, rows.size).narrow(-1, columns.before, columns.size)


def power_of_two(exponents: torch.Tensor) -> torch.Tensor:
    return ((exponents + BIAS) << MANTISSA_BITS).view(torch.float32)
