"""A few values of each tensor of an adapter's base model. They travel with it, for a worker to compare."""

from __future__ import annotations

import json
import math
from collections.abc import Collection, Iterator, Sequence

import torch

from reshard import InvalidArgument

from . import _names
from ._base_model import base_positions
from ._boxes import Box
from ._devices import refuse_unmapped
from ._dtypes import CASTABLE
from ._state import Local, Scan
from ._values import is_direct

BASE_SAMPLES = "base_samples.json"
POINTS_PER_TENSOR = 8
#: Either side may have rounded its base to bf16 or f16.
RELATIVE_ERROR, ABSOLUTE_ERROR = 2**-7, 2**-23
#: Quantised weights are codes, which say nothing by themselves. A batch norm counts its steps in an int64.
COMPARABLE = (*CASTABLE, torch.float64, torch.int64)


def samples_file(scan: Scan, published: Collection[int]) -> dict[str, bytes | str]:
    """For each tensor, its shape, and points and values along the diagonal of this rank's first box."""
    base, samples = set(base_positions(scan, published)), {}
    for name, (at, cut) in _comparable(scan):
        if at in base:
            box = cut.boxes[0]
            shares = ((it + 0.5) / POINTS_PER_TENSOR for it in range(POINTS_PER_TENSOR))
            axes = list(zip(box.offset, box.size, strict=True))
            points = sorted({tuple(start + int(it * size) for start, size in axes) for it in shares})
            values = _values_at(scan.tensors[at], box, points)
            samples[name] = cut.shape, [it for it in values.items() if math.isfinite(it[1])]
    return {BASE_SAMPLES: json.dumps(samples, separators=(",", ":"))} if samples else {}


def compare_samples(scan: Scan, contents: bytes, version: str) -> None:
    """Refuse a version whose trainer had other values than this rank has at the same points."""
    try:
        samples = {
            (name, tuple(shape)): {tuple(map(int, point)): float(value) for point, value in values}
            for name, (shape, values) in dict(json.loads(contents)).items()
        }
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"{BASE_SAMPLES} of {version} has no samples of a base: {error}") from error
    for name, (at, cut) in _comparable(scan):
        theirs, tensor = samples.get((name, cut.shape), {}), scan.tensors[at]
        error_allowed = RELATIVE_ERROR if tensor.is_floating_point() else 0
        for point, ours in (it for box in cut.boxes for it in _values_at(tensor, box, list(theirs)).items()):
            is_close = math.isclose(ours, theirs[point], rel_tol=error_allowed, abs_tol=ABSOLUTE_ERROR)
            if not is_close and not (math.isinf(ours) and abs(theirs[point]) > torch.finfo(tensor.dtype).max):
                raise InvalidArgument(
                    f"the adapter of {version} was trained on another base model, whose {name!r} has "
                    f"{theirs[point]:.5g} at {list(point)}, where the target's has {ours:.5g}; load that "
                    "base first, list what training changes in modules_to_save, or give strict=False if the "
                    "bases are meant to differ"
                )


def _comparable(scan: Scan) -> Iterator[tuple[str, Local]]:
    """This rank's tensors, by the names that they have without PEFT."""
    entries = Scan.entries(scan)
    for key, name in _names.unwrapped(entries, scan.live).items():
        # An adapter replaces such a module, which may be a head that each process has drawn at random.
        for local in () if ".original_module." in key else entries[key].locals:
            tensor = scan.tensors[local.position]
            if local.cut.boxes and tensor.dtype in COMPARABLE and is_direct(tensor):
                yield name.removeprefix("base_model.model.").replace(".base_layer.", "."), local


def _values_at(
    tensor: torch.Tensor, box: Box, points: Sequence[tuple[int, ...]]
) -> dict[tuple[int, ...], float]:
    """The values at those points of the whole tensor that lie in the box."""
    axes = [range(start, start + size) for start, size in zip(box.offset, box.size, strict=True)]
    inside = [it for it in points if len(it) == len(axes) and all(map(range.__contains__, axes, it))]
    if not inside:
        return {}
    refuse_unmapped([tensor])
    shifts = enumerate(zip(box.offset, box.local_offset, strict=True))
    indices = tuple([it[axis] - start + local for it in inside] for axis, (start, local) in shifts)
    return dict(zip(inside, tensor.detach()[indices].reshape(-1).tolist(), strict=True))
