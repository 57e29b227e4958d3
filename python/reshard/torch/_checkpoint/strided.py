"""DTensors whose boxes are not the one chunk that torch's planners take them for."""

from __future__ import annotations

import dataclasses
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

import torch
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata, Metadata, TensorStorageMetadata
from torch.distributed.checkpoint.planner import LoadPlan, ReadItem, TensorWriteData, WriteItem
from torch.distributed.checkpoint.planner_helpers import create_read_items_for_chunk_list
from torch.distributed.tensor import DTensor, Replicate, Shard
from torch.distributed.tensor.placement_types import _StridedShard

from reshard import InvalidArgument
from reshard._torch.tensors.boxes import Cut, cut_of


def with_true_boxes(plan: LoadPlan, state: dict[str, Any], metadata: Metadata) -> LoadPlan:
    """`state` is the planner's. Items that are not torch's own for a tensor stay as they are."""
    by_name: defaultdict[str, list[ReadItem]] = defaultdict(list)
    for item in plan.items:
        by_name[item.dest_index.fqn].append(item)
    mended = {}
    for name, tensor in filter(lambda it: _may_be_mistaken(it[1]), state.items()):
        items = by_name[name]
        stored = items[0].storage_index.fqn if items else name
        if not isinstance(saved := metadata.state_dict_metadata.get(stored), TensorStorageMetadata):
            continue
        torchs = create_read_items_for_chunk_list(stored, saved, _chunks(tensor))
        if list(map(_place, items)) == list(map(_place, torchs)) and (cut := _other_cut(name, tensor)):
            mended[name] = _items_for(cut, name, stored, saved)
    kept = [it for it in plan.items if it.dest_index.fqn not in mended]
    return dataclasses.replace(plan, items=kept + [it for items in mended.values() for it in items])


def with_true_box(item: WriteItem, state: dict[str, Any]) -> TensorWriteData | None:
    """torch itself refuses most saves of several boxes, since their chunks overlap."""
    name, form, tensor = item.index.fqn, item.tensor_data, state.get(item.index.fqn)
    if form is None or not _may_be_mistaken(tensor):
        return form
    assert isinstance(tensor, DTensor)
    if [form.chunk] != _chunks(tensor) or not (cut := _other_cut(name, tensor)):
        return form
    if len(cut.boxes) > 1:
        raise InvalidArgument(
            f"tensor {name!r} has several boxes on one rank by its placements {tensor.placements}, and "
            "torch plans for one; redistribute it to Shard or Replicate before the save"
        )
    offset = cut.boxes[0].offset if cut.boxes else [0] * len(cut.shape)
    chunk = ChunkStorageMetadata(torch.Size(offset), torch.Size(cut.local_shape))
    return dataclasses.replace(form, chunk=chunk)


def _may_be_mistaken(value: object) -> bool:
    """Whether it is strided, or has an axis that is cut twice, which may be in either order."""
    if not isinstance(value, DTensor) or hasattr(value._local_tensor, "__create_chunk_list__"):
        return False
    cutting = [it for it in value.placements if not isinstance(it, Replicate)]
    axes = [it.dim for it in cutting if isinstance(it, Shard | _StridedShard)]
    is_strided = any(isinstance(it, _StridedShard) for it in cutting)
    return len(axes) == len(cutting) and (is_strided or len(set(axes)) < len(axes))


def _other_cut(name: str, tensor: DTensor) -> Cut | None:
    """The tensor's cut, unless that is torch's chunk."""
    local_shape = tuple(tensor._local_tensor.shape)
    try:
        cut = cut_of(tensor._spec, local_shape)
    except InvalidArgument as error:
        raise InvalidArgument(f"tensor {name!r}: {error}") from None
    if cut is None:
        return None
    if cut.local_shape != local_shape:
        raise InvalidArgument(
            f"tensor {name!r} has the local shape {local_shape}, and its placements {tensor.placements} "
            f"give {cut.local_shape}; redistribute it to Shard or Replicate first"
        )
    torchs = [(it.offsets, it.sizes) for it in _chunks(tensor) if all(it.sizes)]
    return None if torchs == [(it.offset, it.size) for it in cut.boxes] else cut


def _items_for(cut: Cut, name: str, stored: str, saved: TensorStorageMetadata) -> list[ReadItem]:
    return [
        dataclasses.replace(
            item,
            dest_index=dataclasses.replace(item.dest_index, fqn=name),
            dest_offsets=torch.Size(map(sum, zip(item.dest_offsets, box.local_offset, strict=True))),
        )
        for box in cut.boxes
        for item in create_read_items_for_chunk_list(
            stored, saved, [ChunkStorageMetadata(torch.Size(box.offset), torch.Size(box.size))]
        )
    ]


def _chunks(tensor: DTensor) -> list[ChunkStorageMetadata]:
    return list(tensor.__create_chunk_list__())  # type: ignore[no-untyped-call]


def _place(item: ReadItem) -> tuple[Sequence[int], ...]:
    return item.storage_offsets, item.dest_offsets, item.lengths
