"""Which boxes of the whole tensor a DTensor's local tensor holds."""

from __future__ import annotations

import itertools
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple, TypeAlias

import torch
from torch.distributed.tensor import Replicate, Shard
from torch.distributed.tensor._dtensor_spec import DTensorSpec, ShardOrder
from torch.distributed.tensor.placement_types import _StridedShard

from reshard import InvalidArgument

#: A model has few distinct shapes and cuts, however many tensors it has.
CACHED_CUTS = 4096


class Box(NamedTuple):
    """A region that is contiguous in the whole tensor, and where it is in the local one."""

    offset: tuple[int, ...]
    local_offset: tuple[int, ...]
    size: tuple[int, ...]
    #: For each axis, how the local index changes with one step along it. None means along the same axis.
    local_steps: tuple[tuple[int, ...], ...] | None = None


class Cut(NamedTuple):
    """Where a local tensor lies in the whole one. Its boxes are never empty.

    They tile the local tensor, unless a checkpoint keeps the rest of that under other names.
    """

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


#: The splits of each axis, in the order in which they are made.
_Splits: TypeAlias = tuple[tuple[_Split, ...], ...]


def whole_cut(shape: tuple[int, ...]) -> Cut:
    origin = (0,) * len(shape)
    return Cut(shape, shape, (Box(origin, origin, shape),) if math.prod(shape) else ())


def views(local: torch.Tensor, cut: Cut) -> list[torch.Tensor]:
    """The part of a local tensor that each box is."""
    if len(cut.boxes) == 1 and cut.boxes[0].local_steps is None:
        return [local]
    strides = local.stride()

    def distance(index: Sequence[int]) -> int:
        return sum(at * stride for at, stride in zip(index, strides, strict=True))

    return [
        local.as_strided(
            box.size,
            strides if box.local_steps is None else tuple(map(distance, box.local_steps)),
            local.storage_offset() + distance(box.local_offset),
        )
        for box in cut.boxes
    ]


def cut_of(spec: DTensorSpec, local_shape: tuple[int, ...]) -> Cut | None:
    """This rank's cut of a DTensor, or None if the rank is not in its mesh.

    If no reading of the placements gives `local_shape`, the cut has another.
    """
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
    ordered, literal = tuple(map(tuple, _in_order(spec, axes))), tuple(map(tuple, axes))
    cut = _cut(shape, ordered)
    # `distribute_tensor` takes a `_StridedShard` literally, and nothing but the local shapes shows that.
    fits_literally = cut.local_shape != local_shape == _cut(shape, literal).local_shape
    return _cut(shape, literal) if fits_literally and _all_can_tell(shape, ordered, literal) else cut


@lru_cache(maxsize=CACHED_CUTS)
def _all_can_tell(shape: tuple[int, ...], one: _Splits, other: _Splits) -> bool:
    """Whether every rank that holds other elements under two cuts also has another local shape."""
    sizes = {split.mesh_dim: split.ranks for splits in one for split in splits}
    for place in itertools.product(*map(range, sizes.values())):
        at = dict(zip(sizes, place, strict=True))
        first, second = (
            _cut(shape, tuple(tuple(it._replace(coordinate=at[it.mesh_dim]) for it in axis) for axis in axes))
            for axes in (one, other)
        )
        if first != second and first.local_shape == second.local_shape:
            return False
    return True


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
        if not order and any(map(_needs_order, spec.shape, axes)):
            raise InvalidArgument(
                f"its placements {spec.placements} don't say in which order they cut one axis, as when FSDP2 "
                "shards a packed weight of tensor parallelism; have FSDP2 cut another axis with "
                "shard_placement_fn, or pass this rank's rows as Parts"
            )
    if not order:
        return axes
    position = {mesh_dim: index for entry in order for index, mesh_dim in enumerate(entry.mesh_dims)}
    return [
        sorted(
            (split._replace(groups=1) for split in splits), key=lambda split: position.get(split.mesh_dim, 0)
        )
        for splits in axes
    ]


def _needs_order(length: int, splits: list[_Split]) -> bool:
    """Whether an axis's splits may give other boxes in the order in which they were made than as written."""
    cutting = [it for it in splits if it.ranks > 1]
    strided = sum(it.groups > 1 for it in cutting)
    is_even = True
    for split in cutting:
        is_even &= length % (split.ranks * split.groups) == 0
        length //= split.ranks
    return strided > 1 or (strided == 1 and len(cutting) > 1 and not is_even)


@lru_cache(maxsize=CACHED_CUTS)
def _cut(shape: tuple[int, ...], axes: _Splits) -> Cut:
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
