"""Starting a rank's host buffers from the checkpoint that its engine was started with."""

from __future__ import annotations

import contextlib
from collections import defaultdict
from collections.abc import Sequence

import safetensors

import reshard
from reshard._arguments import TRANSFER_TIMEOUT

from .forms import files_of


def start_from(
    reader: reshard.Reader,
    shards: Sequence[reshard.Shard],
    assume: int | str,
    checkpoint: str,
    revision: str | None,
) -> None:
    """Fill a new reader's buffers from the files. It pulls only what differs from the assumed version."""
    by_name = defaultdict(list)
    for shard in shards:
        by_name[shard.name].append(shard)
    # What can't be read is pulled, like anything else that is wrong.
    with contextlib.suppress(OSError, ValueError, safetensors.SafetensorError):
        for path in files_of(checkpoint, revision):
            with safetensors.safe_open(path, "pt") as file:
                for shard in (it for name in file.keys() for it in by_name[name]):  # noqa: SIM118
                    tensor, size = file.get_slice(shard.name), shard.array.shape
                    if tuple(tensor.get_shape()) == tuple(shard.shape or size):
                        starts = shard.offset or [0] * len(size)
                        box = tuple(slice(start, start + it) for start, it in zip(starts, size, strict=True))
                        shard.array.copy_(tensor[box])
    reader._native.assume(assume, reader._arrays, TRANSFER_TIMEOUT)
