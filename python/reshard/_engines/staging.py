"""The memory in which a rank's boxes wait while its engine serves."""

from __future__ import annotations

from collections.abc import Iterable

import torch

from reshard._torch.device.mirrors import Mirrors
from reshard._torch.streams.slices import Bounds

from . import progress

#: Smaller buffers share one block, since the allocator could give little of them back once a map is in use.
SHARING_BYTES = 1 << 20


def buffers_for(boxes: Iterable[tuple[Bounds, torch.dtype]], device: torch.device) -> list[torch.Tensor]:
    """A host tensor for each box. They are pinned if the model is on an accelerator."""
    forms = [torch.empty([stop - start for start, stop in box], dtype=it, device="meta") for box, it in boxes]
    if device.type == "cpu":
        sizes = [-(-it.nbytes // 64) * 64 if it.nbytes < SHARING_BYTES else 0 for it in forms]
        rooms = torch.split(torch.empty(sum(sizes), dtype=torch.uint8, device="cpu"), sizes)
        return [
            room[: it.nbytes].view(it.dtype).view(it.shape)
            if len(room)
            else torch.empty_like(it, device="cpu")
            for it, room in zip(forms, rooms, strict=True)
        ]
    return Mirrors(forms, progress.note).buffers
