"""Shards of one tensor, as places to read its bytes from."""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import TypeAlias

import torch

import reshard
from reshard import Shard
from reshard._torch.tensors.origins import CACHED_AXES

from .strided import Copy, between, composed, strides_of
from .tape import Unfollowable

#: A box's offset and size.
_Box: TypeAlias = tuple[tuple[int, ...], tuple[int, ...]]


def by_tensor(info: reshard.Info, shards: Iterable[Shard]) -> dict[str, list[Shard]]:
    """The shards that have elements, by the names under which their tensors are stored."""
    found = defaultdict(list)
    for it in shards:
        if it.array.numel():
            found[info.tensors[it.name].alias_of or it.name].append(it)
    return found


def apart(shards: Sequence[Shard]) -> list[Shard]:
    """Those of a tensor's shards that are not within another."""
    kept: list[Shard] = []
    for it in sorted(shards, key=lambda it: -it.array.numel()):
        shared = [both[0] for other in kept if (both := _overlap(_box(it), _box(other)))]
        if not shared:
            kept.append(it)
        elif _box(it)[1] not in shared:
            raise Unfollowable(f"it reads parts of {it.name!r} that overlap")
    return kept


def alone(shard: Shard, device: torch.device) -> Shard:
    """The same in memory of its own on a device, so that it keeps no other buffer alive."""
    is_shared = shard.array.untyped_storage().nbytes() > shard.array.nbytes
    return replace(shard, array=shard.array.to(device, copy=is_shared))


def fill(shards: Iterable[Shard], given: Sequence[Shard]) -> None:
    """Copy to some shards of a tensor whatever others have of them."""
    for to in shards:
        for read in given:
            if read is not to and (both := _overlap(_box(to), _box(read))):
                size, (to_start, read_start) = both
                part = _part(read, size, read_start)
                if to.size is None:
                    _part(to, size, to_start).view(part.shape).copy_(part)
                elif size == to.size:
                    to.array.copy_(part.reshape(to.array.shape))
                else:
                    fill([plain := replace(to, array=to.array.reshape(to.size).clone(), size=None)], [read])
                    fill([to], [plain])


def cover(shards: Sequence[Shard], others: Iterable[Shard]) -> bool:
    """Whether shards of a tensor, which don't overlap, have all that the others have."""

    def shared(other: Shard) -> int:
        return sum(math.prod(both[0]) for it in shards if (both := _overlap(_box(it), _box(other))))

    return all(shared(it) == it.array.numel() for it in others)


def reads_of(
    copy: Copy, shards: Sequence[Shard], shape: Sequence[int]
) -> list[tuple[torch.UntypedStorage, Copy]]:
    """A copy out of the whole tensor, as copies out of the shards' storages."""
    strides, found = strides_of(shape), []
    for it in shards:
        array, start = it.array, sum(a * b for a, b in zip(it.offset or (), strides, strict=False))
        own = strides if it.size is None else _folded(tuple(it.size), array.shape, strides)
        held = between(array.itemsize, array.shape, (array.storage_offset(), array.stride()), (start, own))
        found += [(array.untyped_storage(), part) for part in composed(held, copy)]
    if sum(it.nbytes for _, it in found) != copy.nbytes:
        raise Unfollowable("it reads more of a tensor than the buffers have")
    return found


def _part(shard: Shard, size: tuple[int, ...], start: Sequence[int]) -> torch.Tensor:
    """Of an array that splits its axes, anything but the whole may be a copy."""
    array: torch.Tensor = shard.array
    if _box(shard)[1] == size:
        return array
    array = array if shard.size is None else array.reshape(shard.size)
    distance = sum(at * stride for at, stride in zip(start, array.stride(), strict=True))
    return array.as_strided(size, array.stride(), array.storage_offset() + distance)


def _box(it: Shard) -> _Box:
    size = tuple(it.size or it.array.shape)
    return tuple(it.offset or [0] * len(size)), size


@functools.lru_cache(CACHED_AXES)
def _folded(size: tuple[int, ...], shape: tuple[int, ...], strides: tuple[int, ...]) -> tuple[int, ...]:
    """The strides of a box once its axes are split into this shape."""
    return torch.empty_strided(size, strides, device="meta").view(shape).stride()


@functools.lru_cache(CACHED_AXES)
def _overlap(*boxes: _Box) -> tuple[tuple[int, ...], list[list[int]]] | None:
    """The size of what two boxes share, and where that starts in each."""
    (a, m), (b, n) = boxes
    corner = list(map(max, a, b))
    size = tuple(min(p + i, q + j) - start for p, i, q, j, start in zip(a, m, b, n, corner, strict=True))
    starts = [[start - own for start, own in zip(corner, offset, strict=True)] for offset, _ in boxes]
    return (size, starts) if min(size, default=1) > 0 else None
