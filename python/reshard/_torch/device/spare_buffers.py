"""Buffers in a device's spare memory, for an engine whose own loading code must write its weights."""

from __future__ import annotations

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import torch

from reshard import Shard
from reshard._shard import Views

from .mirrors import ALIGNMENT_BYTES
from .workspace import is_switched_on, workspace_on


def on_device(forms: Sequence[Shard], device: torch.device) -> Views | None:
    """Shards like these with new arrays, which a reader patches on the device. It is None without room."""
    sizes = [-(-it.array.nbytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES for it in forms]
    if not is_switched_on() or (workspace := workspace_on(device, sum(sizes))) is None:
        return None
    # The caller's thread may be allocating from a pool that the engine unmaps when it sleeps.
    with ThreadPoolExecutor(1, "reshard-device") as thread:
        block = thread.submit(workspace.working()(workspace.spare), sum(sizes)).result()
    if block is None:
        return None
    rooms = zip(forms, torch.split(block, sizes), strict=True)
    arrays = ((it, room[: it.array.nbytes].view(it.array.dtype).view(it.array.shape)) for it, room in rooms)
    return Views((replace(it, array=array) for it, array in arrays), workspace)
