"""What the adapters that are merged into a model have added to single elements of its weights."""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import Any

import torch

from reshard._torch.tensors import names as _names
from reshard._torch.tensors.boxes import whole_cut
from reshard._torch.tensors.state import Entry, Scan
from reshard._torch.tensors.values import is_direct

from .sampled import Point


class Merged:
    """It is false if no adapter is merged. One rank asks alone, so it takes no part of another's."""

    def __init__(self, scan: Scan, entries: Mapping[str, Entry]) -> None:
        assert scan.live is not None
        self._scan, self._entries = scan, entries
        layers = {path: it for path, it in scan.live.named_modules() if vars(it).get("merged_adapters")}
        self._is_any = bool(layers)
        #: The layers that have a weight to themselves, by its key.
        self._layers: dict[str, tuple[str, Any]] = {}
        if layers:
            from peft.tuners.lora import Linear

            # A state dict may have a copy of a tied parameter for each of its names, as FSDP1's does.
            names = Counter(id(it) for _, it in scan.live.named_parameters(remove_duplicate=False))
            memories = Counter(it.memory for it in entries.values())
            for path, it in layers.items():
                key = _names.key_prefix(path) + "base_layer.weight"
                is_plain = isinstance(it, Linear) and not it.lora_variant and key in entries
                if is_plain and names[id(it.weight)] <= 1 and memories[entries[key].memory] == 1:
                    self._layers[key] = _names.key_prefix(path), it

    def __bool__(self) -> bool:
        return self._is_any

    def added(self, key: str, points: Sequence[Point]) -> tuple[list[float], int] | None:
        """The amounts, and the bits of the matrices that gave them. It is None if this rank can't tell."""
        if key not in self._layers:
            return None
        prefix, layer = self._layers[key]
        rows, columns = ([it[axis] for it in points] for axis in ((1, 0) if layer.fan_in_fan_out else (0, 1)))
        total, bits = torch.zeros(len(points), dtype=torch.float64, device="cpu"), 64
        for name in layer.merged_adapters:
            down, up = (self._whole(f"{prefix}lora_{it}.{name}.weight") for it in "AB")
            if down is None or up is None:
                return None
            total += (up[rows].cpu().double() * down[:, columns].cpu().double().T).sum(1) * layer.scaling[
                name
            ]
            bits = min(bits, 8 * up.element_size())
        return total.tolist(), bits

    def _whole(self, key: str) -> torch.Tensor | None:
        for position, cut in self._entries[key].locals if key in self._entries else ():
            if cut == whole_cut(cut.shape) and is_direct(tensor := self._scan.tensors[position]):
                return tensor.detach() if tensor.ndim == 2 else None
        return None
