"""The memory in which a rank's boxes wait while its engine serves."""

from __future__ import annotations

from collections.abc import Iterable

import torch

from reshard._torch.device.mirrors import Mirrors
from reshard._torch.streams.slices import Bounds


def buffers_for(boxes: Iterable[tuple[Bounds, torch.dtype]], device: torch.device) -> list[torch.Tensor]:
    """A host tensor for each box. They are pinned if the model is on an accelerator."""
    forms = [torch.empty([stop - start for start, stop in box], dtype=it, device="meta") for box, it in boxes]
    if device.type == "cpu":
        return [torch.empty_like(it, device="cpu") for it in forms]
    return Mirrors(forms).buffers
