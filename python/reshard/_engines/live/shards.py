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

#: A shard's offset, size and strides.
_Layout: TypeAlias = tuple[tuple[int, ...], tuple[int, ...], tuple[int, ...]]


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
        shared = [both[0] for other in kept if (both := _overlap(_layout(it), _layout(other)))]
        if not shared:
            kept.append(it)
        elif it.array.shape not in shared:
            raise Unfollowable(f"it reads parts of {it.name!r} that overlap")
    return kept


def alone(shard: Shard) -> Shard:
    """The same in memory of its own, so that it keeps no other buffer alive."""
    is_shared = shard.array.untyped_storage().nbytes() > shard.array.nbytes
    return replace(shard, array=shard.array.clone()) if is_shared else shard


def fill(shards: Iterable[Shard], given: Sequence[Shard]) -> None:
    """Copy to some shards of a tensor whatever others have of them."""
    for to in shards:
        for read in given:
            if read is not to and (both := _overlap(_layout(to), _layout(read))):
                size, (to_start, read_start) = both
                _part(to.array, size, to_start).copy_(_part(read.array, size, read_start))


def cover(shards: Sequence[Shard], others: Iterable[Shard]) -> bool:
    """Whether shards of a tensor, which don't overlap, have all that the others have."""

    def shared(other: Shard) -> int:
        return sum(math.prod(both[0]) for it in shards if (both := _overlap(_layout(it), _layout(other))))

    return all(shared(it) == it.array.numel() for it in others)


def reads_of(
    copy: Copy, shards: Sequence[Shard], shape: Sequence[int]
) -> list[tuple[torch.UntypedStorage, Copy]]:
    """A copy out of the whole tensor, as copies out of the shards' storages."""
    strides, found = strides_of(shape), []
    for it in shards:
        array, start = it.array, sum(a * b for a, b in zip(it.offset or (), strides, strict=False))
        held = between(
            array.itemsize, array.shape, (array.storage_offset(), array.stride()), (start, strides)
        )
        found += [(array.untyped_storage(), part) for part in composed(held, copy)]
    if sum(it.nbytes for _, it in found) != copy.nbytes:
        raise Unfollowable("it reads more of a tensor than the buffers have")
    return found


def _part(array: torch.Tensor, size: tuple[int, ...], start: int) -> torch.Tensor:
    return (
        array
        if array.shape == size
        else array.as_strided(size, array.stride(), array.storage_offset() + start)
    )


def _layout(it: Shard) -> _Layout:
    return tuple(it.offset or [0] * it.array.ndim), it.array.shape, it.array.stride()


@functools.lru_cache(CACHED_AXES)
def _overlap(*layouts: _Layout) -> tuple[tuple[int, ...], list[int]] | None:
    """The size of what two shards share, and how far that is from the first element of each."""
    (a, m, _), (b, n, _) = layouts
    corner = list(map(max, a, b))
    size = tuple(min(p + i, q + j) - start for p, i, q, j, start in zip(a, m, b, n, corner, strict=True))
    starts = [
        sum((start - own) * stride for start, own, stride in zip(corner, offset, strides, strict=True))
        for offset, _, strides in layouts
    ]
    return (size, starts) if min(size, default=1) > 0 else None
