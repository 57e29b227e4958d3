"""What TRL gathers, as a publisher's source. Its files and its FP8 layers follow the rules for a model."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any

import torch

from reshard._torch.hf import pretrained as _pretrained
from reshard._torch.streams.yielded import OfAModel
from reshard._torch.tensors.state import Origin, Scan

from ._gathered import Gathered
from ._precision import Precision


class GatheredSource(OfAModel):
    """For engines of this dtype. No sync uses anything that an earlier one has found out about the model."""

    def __init__(self, generation: Any, dtype: torch.dtype) -> None:
        self._generation, self._dtype = generation, dtype

    def __call__(self) -> Iterator[tuple[str, torch.Tensor]]:
        self._last = Gathered(self._generation)
        return Precision(self._generation.model, self._dtype).cast(self._last.tensors())

    def scan(self, copies: Mapping[str, Any]) -> Scan:
        return _GatheredScan(copies, self._last, self._dtype)


class _GatheredScan(Scan):
    def __init__(self, copies: Mapping[str, Any], gathered: Gathered, dtype: torch.dtype) -> None:
        super().__init__(copies)
        self._gathered, self._dtype, self.keyed_by = gathered, dtype, gathered.plain

    def key(self, position: int) -> str:
        return min(self._gathered.sources[super().key(position)])

    def origins(self) -> dict[str, list[Origin]]:
        shared = _pretrained.ties_and_head(self._gathered.plain)
        upright = _pretrained.stacks_with_inputs_last(self._gathered.plain)
        return {
            name: [Origin(key, is_whole, key in shared, key in upright) for key, is_whole in keys.items()]
            for name, keys in self._gathered.sources.items()
        }

    def declared_ties(self) -> Mapping[str, str]:
        return _pretrained.ties(self._gathered.plain)

    def files(self, dtype: torch.dtype | None) -> dict[str, bytes | str]:
        return self._gathered.files(self._dtype)

    def settings(self) -> object:
        return _pretrained.settings(self._gathered.plain)
