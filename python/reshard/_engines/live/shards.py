"""Shards of one tensor, as places to read its bytes from."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace

import torch

import reshard
from reshard import Shard

from .strided import Copy, between, composed, strides_of
from .tape import Unfollowable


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
        if not any(_shared(_box(it), _box(other)) == _box(it) for other in kept):
            kept.append(it)
    if any(all(_shared(_box(it), _box(other))) for at, it in enumerate(kept) for other in kept[:at]):
        raise Unfollowable(f"it reads parts of {kept[0].name!r} that overlap")
    return kept


def alone(shard: Shard) -> Shard:
    """The same in memory of its own, so that it keeps no other buffer alive."""
    is_shared = shard.array.untyped_storage().nbytes() > shard.array.nbytes
    return replace(shard, array=shard.array.clone()) if is_shared else shard


def fill(shards: Iterable[Shard], given: Sequence[Shard]) -> None:
    """Copy to some shards of a tensor whatever others have of them."""
    boxes = list(map(_box, given))
    for to in shards:
        own = _box(to)
        for read, box in zip(given, boxes, strict=True):
            if read is not to and all(both := _shared(own, box)):
                _part(to.array, own, both).copy_(_part(read.array, box, both))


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


def _box(it: Shard) -> list[range]:
    starts = it.offset or [0] * it.array.ndim
    return [range(start, start + count) for start, count in zip(starts, it.array.shape, strict=True)]


def _shared(a: list[range], b: list[range]) -> list[range]:
    return [range(max(x.start, y.start), min(x.stop, y.stop)) for x, y in zip(a, b, strict=True)]


def _part(array: torch.Tensor, own: list[range], box: list[range]) -> torch.Tensor:
    if box == own:
        return array
    strides = array.stride()
    start = sum((x.start - y.start) * stride for x, y, stride in zip(box, own, strides, strict=True))
    return array.as_strided(list(map(len, box)), strides, array.storage_offset() + start)
