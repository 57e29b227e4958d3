"""NVFP4's second scale, which brings the scales of a matrix's blocks into FP8's range.

Engines fuse the matrices of a module and keep one such scale, so all of a module's matrices share theirs. A
new one changes every block's scale. So it is a power of two, which changes no code, and stays while it fits.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import torch

from .four_bits import LARGEST_FP4
from .kernels import BIAS, LARGEST, power_of_two
from .scheme import layer_of

#: The largest magnitude that a module's scale may give a weight.
LIMIT = LARGEST * LARGEST_FP4
#: A new scale leaves the largest weight at a quarter to a half of the limit. It stays down to this share.
LEAST_SHARE = 1 / 16
#: Blocks' scales are divided by it, and must stay normal numbers of f32.
MAX_EXPONENT = 100


def module_of(weight: str) -> str:
    return layer_of(layer_of(weight))


class ModuleScales:
    """One rank's copy of the scales of all ranks' modules."""

    def __init__(self, modules: Sequence[str]) -> None:
        self._places = {name: at for at, name in enumerate(modules)}
        #: Biased, and 0 for none.
        self._exponents = torch.zeros(len(modules), dtype=torch.int32, device="cpu")

    def places(self, weights: Sequence[str]) -> torch.Tensor:
        return torch.tensor([self._places[module_of(it)] for it in weights], device="cpu")

    def own(self, found: Iterable[tuple[torch.Tensor, torch.Tensor]]) -> torch.Tensor:
        """What this rank brings to the exchange, given some tiles' places and maxima.

        It includes the scales, so that the ranks agree even if one has missed the end of the last exchange.
        """
        largest = torch.zeros_like(self._exponents)
        for places, maxima in found:
            largest.scatter_reduce_(0, places, maxima.cpu(), "amax")
        return torch.cat([largest, self._exponents])

    def agree(self, exchanged: torch.Tensor) -> torch.Tensor:
        """The scales, given the largest of all ranks' `own`."""
        bits, exponents = exchanged.view(2, -1)
        largest = bits.view(torch.float32)
        share = largest.double() * power_of_two(exponents - BIAS) / LIMIT
        # With no scale yet, the share is 0.
        stays = ((share > LEAST_SHARE) & (share <= 1)) | (~largest.isfinite() & (exponents > 0))
        fitted = -1 - torch.frexp(largest.double().nan_to_num(0, 0) / LIMIT).exponent
        self._exponents = exponents.where(stays, fitted.clamp(-MAX_EXPONENT, MAX_EXPONENT) + BIAS)
        return power_of_two(self._exponents - BIAS)
