"""The arithmetic of four bits. It rounds where compressed-tensors does, and in the same dtypes.

Blocks are as `kernels.in_blocks` gives them, and each code is in the low half of a byte until it is packed.
"""

from __future__ import annotations

import torch

from .kernels import BIAS, FP8, LARGEST, NOT_A_NUMBER, power_of_two
from .scheme import INT4, MXFP4, Codes

#: The largest magnitude of e2m1, and the exponent of that.
LARGEST_FP4, EXPONENT_OF_FP4 = 6.0, 2
#: Half of the range from -8 to 7.
HALF_OF_INT4 = 7.5
#: The scale of a block in NVFP4 that would round to zero.
SCALE_OF_NOTHING = 0.125
_INTEGERS = {2: torch.int16, 4: torch.int32}
_MANTISSA_BITS = {torch.bfloat16: 7, torch.float16: 10, torch.float32: 23}


def quantise(
    blocks: torch.Tensor, maxima: torch.Tensor, codes: Codes, module_scales: torch.Tensor | None
) -> tuple[torch.Tensor, torch.Tensor]:
    """The blocks' codes and scales. NVFP4 has `module_scales`, a row for each index of the first axis."""
    largest = maxima.view(torch.float32).to(blocks.dtype)
    if codes == INT4:
        return _int4(blocks, largest)
    if codes == MXFP4:
        return _mxfp4(blocks, largest)
    assert module_scales is not None
    return _nvfp4(blocks, largest, module_scales[..., None])


def packed(codes: torch.Tensor, before: int, dtype: torch.dtype) -> torch.Tensor:
    """Words of `dtype`, lowest code first. The first has `before` codes of others, which are left at zero."""
    if any(padding := (before, -(before + codes.shape[-1]) % (2 * dtype.itemsize))):
        codes = torch.nn.functional.pad(codes, padding)
    pairs = codes.contiguous().view(torch.int16)
    return (pairs | pairs >> 4).to(torch.uint8).view(dtype)


def unpacked(words: torch.Tensor) -> torch.Tensor:
    """It undoes `packed`."""
    pairs = words.contiguous().view(torch.uint8)
    return torch.stack([pairs & 15, pairs >> 4], -1).flatten(-2)


def _int4(blocks: torch.Tensor, largest: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    scales = _over(largest, HALF_OF_INT4)
    scales = scales.masked_fill(scales == 0, torch.finfo(scales.dtype).eps)
    steps = (blocks / scales[..., None, :, None]).clamp_(-8, 7).round_()
    return steps.add_(8).to(torch.uint8), scales


def _mxfp4(blocks: torch.Tensor, largest: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    # From 1.75 times a power of two on, the largest magnitude counts as the next power.
    bits = _MANTISSA_BITS[largest.dtype]
    rounded = largest.view(_INTEGERS[largest.itemsize]) + (1 << bits - 2) >> bits << bits
    power = rounded.view(largest.dtype).float().clamp(max=torch.finfo(largest.dtype).max)
    exponents = (torch.frexp(power).exponent - 1 - EXPONENT_OF_FP4).masked_fill(power == 0, -BIAS)
    # f16 can't hold the least scale, and takes 1 in its place.
    is_lost = (exponents <= -BIAS) & (largest.dtype == torch.float16)
    exponents = exponents.clamp(min=-BIAS).masked_fill(is_lost, 0)
    scaled = blocks * power_of_two(-exponents)[..., None, :, None]
    return _e2m1(scaled), (exponents + BIAS).masked_fill(~largest.isfinite(), NOT_A_NUMBER)


def _nvfp4(
    blocks: torch.Tensor, largest: torch.Tensor, module_scales: torch.Tensor
) -> tuple[torch.Tensor, torch.Tensor]:
    scales = (_over(largest, LARGEST_FP4) * module_scales).clamp(max=LARGEST).to(FP8).float()
    scales = scales.masked_fill(scales == 0, SCALE_OF_NOTHING).masked_fill(~largest.isfinite(), torch.nan)
    return _e2m1(blocks / (scales / module_scales)[..., None, :, None]), scales


def _e2m1(scaled: torch.Tensor) -> torch.Tensor:
    """The codes count halves up to 2, ones up to 4, and then twos. A tie goes to the even code."""
    signs, sizes = (scaled < 0).to(torch.uint8) << 3, scaled.abs_().clamp_(max=LARGEST_FP4)
    codes = torch.minimum((sizes * 2).round_(), sizes.round().add_(2))
    return torch.minimum(codes, sizes.mul_(0.5).round_().add_(4), out=codes).to(torch.uint8) | signs


def _over(values: torch.Tensor, number: float) -> torch.Tensor:
    """CUDA would multiply by the reciprocal of a Python number, which rounds otherwise."""
    return values / values.new_full((), number)
