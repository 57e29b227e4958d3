"""A few values of each tensor of an adapter's base model. They travel with it, for a worker to compare."""

from __future__ import annotations

import functools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any, TypeAlias

import torch

from reshard import InvalidArgument

from . import _names
from ._base_model import base_positions, spread_sample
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
#: In the key of each weight that an adapter would be merged into.
ADAPTED = ".base_layer."
#: So few of those weights' points may differ by chance.
MAX_STRAY_POINTS = 3
#: The most that JSON takes for a point, beside its indices.
POINT_BYTES = len("[,-2.2250738585072014e-308],")
#: By a tensor's name and shape, its values at some points.
Samples: TypeAlias = dict[tuple[str, tuple[int, ...]], dict[tuple[int, ...], float]]


def samples_file(scan: Scan, published: Collection[int]) -> dict[str, bytes | str]:
    """For each tensor, its shape, and points and values along the diagonal of this rank's first box."""
    base, is_merged = set(base_positions(scan, published)), has_merged_adapter(scan)
    samples = {
        name: (local.cut.shape, [] if is_adapted and is_merged else _diagonal(scan, local))
        for name, local, is_adapted in _comparable(scan)
        if local.position in base or (is_adapted and local.position not in published)
    }
    return {BASE_SAMPLES: _written(samples)} if samples else {}


def resampled(scan: Scan, contents: bytes | str) -> bytes | str:
    """That file with the adapted weights as they are now. A merged adapter hides them, so they then stay."""
    if has_merged_adapter(scan):
        return contents
    samples = json.loads(contents)
    for name, local, is_adapted in _comparable(scan):
        if is_adapted and name in samples and tuple(samples[name][0]) == local.cut.shape:
            samples[name][1] = _diagonal(scan, local)
    return _written(samples)


def has_left(scan: Scan, contents: bytes | str) -> bool:
    """Whether a worker would take the base for another than that file's."""
    return any(_differences(scan, _parsed(contents)))


def has_merged_adapter(scan: Scan) -> bool:
    assert scan.live is not None
    return any(vars(it).get("merged_adapters") for it in scan.live.modules())


def _diagonal(scan: Scan, local: Local) -> list[tuple[tuple[int, ...], float]]:
    box = local.cut.boxes[0]
    shares = ((it + 0.5) / POINTS_PER_TENSOR for it in range(POINTS_PER_TENSOR))
    axes = list(zip(box.offset, box.size, strict=True))
    points = sorted({tuple(start + int(it * size) for start, size in axes) for it in shares})
    return [
        it for it in _values_at(scan.tensors[local.position], box, points).items() if math.isfinite(it[1])
    ]


def _written(samples: Mapping[str, Sequence[Any]]) -> str:
    """A writer's files keep their sizes, so this one has room for any values."""
    text = functools.partial(json.dumps, separators=(",", ":"))
    longest = (
        len(text({name: (shape, [])})) + POINTS_PER_TENSOR * (len(text(shape)) + POINT_BYTES)
        for name, (shape, _) in samples.items()
    )
    return text(samples).ljust(sum(longest))


class BaseCheck:
    """A comparison is slow, so it is repeated only once the trainer's file or this rank's base differs."""

    def __init__(self) -> None:
        self._passed = b""
        self._ours: dict[str, bytes] = {}

    def check(self, scan: Scan, contents: bytes, version: str) -> None:
        """Refuse a version whose trainer had other values than this rank has at the same points."""

        def ours(keys: Collection[str]) -> dict[str, bytes]:
            pairs = zip(scan.fingerprint, scan.tensors, strict=True)
            tensors = {it[0]: tensor for it, tensor in pairs if it[0] in keys and is_direct(tensor)}
            refuse_unmapped(tensors.values())
            return {key: spread_sample(it) for key, it in tensors.items()}

        if contents != self._passed or ours(self._ours) != self._ours:
            self._passed, self._ours = contents, ours(_compare(scan, contents, version))


def _compare(scan: Scan, contents: bytes, version: str) -> set[str]:
    """It returns the keys of the tensors that it has compared."""
    try:
        samples = _parsed(contents)
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"{BASE_SAMPLES} of {version} has no samples of a base: {error}") from error
    if difference := next(_differences(scan, samples), None):
        raise InvalidArgument(
            f"the adapter of {version} was trained on another base model, whose {difference}; load that "
            "base first, list what training changes in modules_to_save, or give strict=False if the "
            "bases are meant to differ"
        )
    compared = (at for name, (at, cut), _ in _comparable(scan) if (name, cut.shape) in samples)
    return {scan.fingerprint[at][0] for at in compared}


def _parsed(contents: bytes | str) -> Samples:
    return {
        (name, tuple(shape)): {tuple(map(int, point)): float(value) for point, value in values}
        for name, (shape, values) in dict(json.loads(contents)).items()
    }


def _differences(scan: Scan, samples: Samples) -> Iterator[str]:
    """Merging an adapter and taking it out again moves a few elements far. Another base moves most of them.

    So the adapted weights of one name, in all layers together, differ only if most of their points do.
    """
    compared: Counter[str] = Counter()
    moved: defaultdict[str, list[str]] = defaultdict(list)
    for name, (at, cut), is_adapted in _comparable(scan):
        theirs, tensor = samples.get((name, cut.shape), {}), scan.tensors[at]
        relative, absolute = RELATIVE_ERROR if tensor.is_floating_point() else 0, ABSOLUTE_ERROR
        if is_adapted:
            absolute += relative * max(map(abs, theirs.values()), default=0)
        kind = re.sub(r"\.\d+\.", ".", name)
        for point, ours in (it for box in cut.boxes for it in _values_at(tensor, box, list(theirs)).items()):
            compared[kind] += is_adapted
            is_close = math.isclose(ours, theirs[point], rel_tol=relative, abs_tol=absolute)
            if is_close or (math.isinf(ours) and abs(theirs[point]) > torch.finfo(tensor.dtype).max):
                continue
            text = f"{name!r} has {theirs[point]:.5g} at {list(point)}, where the target's has {ours:.5g}"
            if is_adapted:
                moved[kind].append(text)
            else:
                yield text
    yield from (it[0] for kind, it in moved.items() if len(it) > max(compared[kind] / 2, MAX_STRAY_POINTS))


def _comparable(scan: Scan) -> Iterator[tuple[str, Local, bool]]:
    """This rank's tensors, by the names that they have without PEFT, and whether each is adapted."""
    entries = Scan.entries(scan)
    for key, name in _names.unwrapped(entries, scan.live).items():
        # An adapter replaces such a module, which may be a head that each process has drawn at random.
        for local in () if ".original_module." in key else entries[key].locals:
            tensor = scan.tensors[local.position]
            if local.cut.boxes and tensor.dtype in COMPARABLE and is_direct(tensor):
                yield name.removeprefix("base_model.model.").replace(ADAPTED, "."), local, ADAPTED in key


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
