"""A few values of each tensor of an adapter's base model. They travel with it, for a worker to compare."""

from __future__ import annotations

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import torch

from reshard import InvalidArgument
from reshard._torch.device.devices import refuse_unmapped
from reshard._torch.hf.pretrained import names_in_checkpoint
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.boxes import Box
from reshard._torch.tensors.state import Entry, Local, Scan
from reshard._torch.tensors.values import is_direct

from .base_model import base_positions, spread_sample
from .merged import Merged
from .sampled import (
    BASE_SAMPLES,
    COMPARABLE,
    POINTS_PER_TENSOR,
    Point,
    Sample,
    Samples,
    differences,
    parsed,
    written,
)

#: In the key of each weight that an adapter would be merged into.
ADAPTED = ".base_layer."


class _Tensor(NamedTuple):
    key: str
    #: The one that it has without PEFT.
    name: str
    local: Local
    #: As for a `Sample`.
    bits: int


def samples_file(scan: Scan, published: Collection[int], model: torch.nn.Module) -> dict[str, bytes | str]:
    """For each tensor, its shape, and points and values along the diagonal of this rank's first box."""
    base, merged = set(base_positions(scan, published)), Merged(scan, entries := Scan.entries(scan))
    samples = {
        it.name: _sample(scan, it, merged) or Sample(it.local.cut.shape, {}, it.bits)
        for it in _comparable(scan, entries)
        if it.local.position in base or (it.bits and it.local.position not in published)
    }
    for name, saved in names_in_checkpoint(model, {name: it.shape for name, it in samples.items()}).items():
        samples[name] = samples[name]._replace(saved_as=saved)
    return {BASE_SAMPLES: written(samples)} if samples else {}


def resampled(scan: Scan, contents: bytes | str) -> bytes | str:
    """That file with the adapted weights as they are now. Those that a merged adapter hides stay."""
    samples, merged = parsed(contents), Merged(scan, entries := Scan.entries(scan))
    for it in _comparable(scan, entries):
        if it.bits and (last := samples.get(it.name)) and last.shape == it.local.cut.shape:
            samples[it.name] = (_sample(scan, it, merged) or last)._replace(saved_as=last.saved_as)
    return written(samples)


def _sample(scan: Scan, tensor: _Tensor, merged: Merged) -> Sample | None:
    """It has the values that unmerging would leave, or is None if a merged adapter hides those."""
    (position, cut), bits = tensor.local, tensor.bits
    shares = ((it + 0.5) / POINTS_PER_TENSOR for it in range(POINTS_PER_TENSOR))
    axes = list(zip(cut.boxes[0].offset, cut.boxes[0].size, strict=True))
    points = sorted({tuple(start + int(it * size) for start, size in axes) for it in shares})
    values = _values_at(scan.tensors[position], cut.boxes[0], points)
    if bits and merged:
        if (added := merged.added(tensor.key, list(values))) is None:
            return None
        values = {at: it - more for (at, it), more in zip(values.items(), added[0], strict=True)}
        bits = min(bits, added[1])
    return Sample(cut.shape, {at: it for at, it in values.items() if math.isfinite(it)}, bits)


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
        samples = parsed(contents)
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"{BASE_SAMPLES} of {version} has no samples of a base: {error}") from error
    ours: Samples = {}
    keys = set()
    for _, name, (at, cut), bits in _comparable(scan, Scan.entries(scan)):
        if name in samples and samples[name].shape == cut.shape:
            keys.add(scan.fingerprint[at][0])
            values = ours.setdefault(name, Sample(cut.shape, {}, bits)).values
            for box in cut.boxes:
                values |= _values_at(scan.tensors[at], box, list(samples[name].values))
    if difference := next(differences(samples, ours), None):
        raise InvalidArgument(
            f"the adapter of {version} was trained on another base model, whose {difference}; load that "
            "base first, list what training changes in modules_to_save, or give strict=False if the "
            "bases are meant to differ"
        )
    return keys


def _comparable(scan: Scan, entries: Mapping[str, Entry]) -> Iterator[_Tensor]:
    """This rank's tensors."""
    for key, name in _names.unwrapped(entries, scan.live).items():
        # An adapter replaces such a module, which may be a head that each process has drawn at random.
        for local in () if ".original_module." in key else entries[key].locals:
            tensor = scan.tensors[local.position]
            if local.cut.boxes and tensor.dtype in COMPARABLE and is_direct(tensor):
                bare = name.removeprefix("base_model.model.").replace(ADAPTED, ".")
                yield _Tensor(key, bare, local, 8 * tensor.element_size() if ADAPTED in key else 0)


def _values_at(tensor: torch.Tensor, box: Box, points: Sequence[Point]) -> dict[Point, float]:
    """The values at those points of the whole tensor that lie in the box."""
    axes = [range(start, start + size) for start, size in zip(box.offset, box.size, strict=True)]
    inside = [it for it in points if len(it) == len(axes) and all(map(range.__contains__, axes, it))]
    if not inside:
        return {}
    refuse_unmapped([tensor])
    shifts = enumerate(zip(box.offset, box.local_offset, strict=True))
    indices = tuple([it[axis] - start + local for it in inside] for axis, (start, local) in shifts)
    return dict(zip(inside, tensor.detach()[indices].reshape(-1).tolist(), strict=True))
