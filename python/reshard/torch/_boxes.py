"""Which boxes of the whole tensor a DTensor's local tensor holds."""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from torch.distributed.tensor import Replicate, Shard
from torch.distributed.tensor._dtensor_spec import DTensorSpec, ShardOrder
from torch.distributed.tensor.placement_types import _StridedShard

from reshard import InvalidArgument

#: A model has few distinct shapes and cuts, however many tensors it has.
CACHED_CUTS = 4096


class Box(NamedTuple):
    """A region that is contiguous both in the whole tensor and in the local one."""

    offset: tuple[int, ...]
    local_offset: tuple[int, ...]
    size: tuple[int, ...]


class Cut(NamedTuple):
    """Where a local tensor lies in the whole one. Its boxes tile it, and are never empty."""

    shape: tuple[int, ...]
    local_shape: tuple[int, ...]
    boxes: tuple[Box, ...]


class _Split(NamedTuple):
    """One mesh dimension's part in cutting one axis."""

    mesh_dim: int
    ranks: int
    coordinate: int
    #: The axis is first cut into this many groups, and the rank takes its piece of each.
    groups: int


def cut_of(spec: DTensorSpec) -> Cut | None:
    """This rank's cut of a DTensor, or None if the rank is not in its mesh."""
    coordinate = spec.mesh.get_coordinate()
    if coordinate is None:
        return None
    shape = tuple(spec.shape)
    axes: list[list[_Split]] = [[] for _ in shape]
    for mesh_dim, placement in enumerate(spec.placements):
        if isinstance(placement, Shard | _StridedShard):
            groups = int(placement.split_factor) if isinstance(placement, _StridedShard) else 1
            axes[placement.dim].append(
                _Split(mesh_dim, spec.mesh.size(mesh_dim), coordinate[mesh_dim], groups)
            )
        elif placement.is_partial():
            raise InvalidArgument(
                f"its placement {placement!r} holds partial results, not final values; "
                "redistribute it to Shard or Replicate first"
            )
        elif not isinstance(placement, Replicate):
            raise InvalidArgument(f"its placement {placement!r} is not supported")
    return _cut(shape, tuple(map(tuple, _in_order(spec, axes))))


def _in_order(spec: DTensorSpec, axes: list[list[_Split]]) -> list[list[_Split]]:
    """Puts each axis's splits in the order in which they were made.

    FSDP2 over tensor parallelism writes "the later mesh dimension cut first" as a `_StridedShard`. Taken
    literally, that gives the same boxes only while every cut is even, so it is decoded wherever it can be.
    """
    order: ShardOrder | None = spec.shard_order
    if any(split.groups > 1 for splits in axes for split in splits):
        if not getattr(spec, "use_strided_shard_as_shard_order", True):
            return axes
        order = DTensorSpec._maybe_convert_StridedShard_to_shard_order(spec.placements, spec.mesh)
    if not order:
        return axes
    position = {mesh_dim: index for entry in order for index, mesh_dim in enumerate(entry.mesh_dims)}
    return [
        sorted(
            (split._replace(groups=1) for split in splits), key=lambda split: position.get(split.mesh_dim, 0)
        )
        for splits in axes
    ]


@lru_cache(maxsize=CACHED_CUTS)
def _cut(shape: tuple[int, ...], axes: tuple[tuple[_Split, ...], ...]) -> Cut:
    runs = [_runs(length, splits) for length, splits in zip(shape, axes, strict=True)]
    local_shape = tuple(sum(map(len, axis)) for axis in runs)
    placed = [list(zip(axis, itertools.accumulate(map(len, axis), initial=0), strict=False)) for axis in runs]
    boxes = tuple(
        Box(tuple(run.start for run, _ in box), tuple(at for _, at in box), tuple(len(run) for run, _ in box))
        for box in itertools.product(*placed)
    )
    return Cut(shape, local_shape, boxes)


def _runs(length: int, splits: Sequence[_Split]) -> list[range]:
    """The indices of one axis that the rank holds, in local order."""
    runs = [range(length)] if length else []
    for split in splits:
        held = range(sum(map(len, runs)))
        groups = (_chunk(held, split.groups, group) for group in range(split.groups))
        pieces = [_chunk(group, split.ranks, split.coordinate) for group in groups]
        runs = _joined([run for piece in pieces for run in _select(runs, piece)])
    return runs


def _chunk(whole: range, count: int, index: int) -> range:
    """Pieces are ceil-sized, so the last ones may be short or empty."""
    size = math.ceil(len(whole) / count)
    return whole[index * size : (index + 1) * size]


def _select(runs: Sequence[range], piece: range) -> list[range]:
    """The non-empty parts of `runs` at the positions `piece`, counted as if the runs were joined."""
    starts = itertools.accumulate(map(len, runs), initial=0)
    parts = (
        run[max(piece.start - at, 0) : max(piece.stop - at, 0)] for run, at in zip(runs, starts, strict=False)
    )
    return [part for part in parts if part]


def _joined(runs: Sequence[range]) -> list[range]:
    joined: list[range] = []
    for run in runs:
        if joined and joined[-1].stop == run.start:
            joined[-1] = range(joined[-1].start, run.stop)
        else:
            joined.append(run)
    return joined
