"""Samples of an adapter's base model: their file, and when two bases differ by them."""

from __future__ import annotations

import functools
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple, TypeAlias

import torch

BASE_SAMPLES = "base_samples.json"
POINTS_PER_TENSOR = 8
IN_A_LAYER = re.compile(r"\.\d+\.")
#: Quantised weights are codes, which say nothing by themselves. A batch norm counts its steps in an int64.
COMPARABLE = (torch.float64, torch.float32, torch.bfloat16, torch.float16, torch.int64)
#: Either side may have rounded its base to bf16 or f16.
RELATIVE_ERROR, ABSOLUTE_ERROR = 2**-7, 2**-23
#: That rounding alone, and what merging and unmerging add in 32 bits, as a share of the largest sample.
FINE_RELATIVE_ERROR, FINE_WEAR = 2**-8 + 2**-11, 2**-10
#: What they add in 16 bits. So few of those weights' points may be off by more, by chance.
COARSE_WEAR, MAX_STRAY_POINTS = 2**-7, 3
#: The most that JSON takes for a point, beside its indices.
POINT_BYTES = len("[,-2.2250738585072014e-308],")

Point: TypeAlias = tuple[int, ...]


class Sample(NamedTuple):
    shape: tuple[int, ...]
    values: dict[Point, float]
    #: If an adapter may be merged into the tensor, the bits in which that is done. Otherwise 0.
    bits: int = 0
    #: The tensor's name in its checkpoint, if that is another.
    saved_as: str = ""


#: By the names that the tensors have without PEFT.
Samples: TypeAlias = dict[str, Sample]


def written(samples: Samples) -> str:
    """A writer's files keep their sizes, so this one has room for any values."""
    text = functools.partial(json.dumps, separators=(",", ":"))
    longest = (
        len(text({name: (it.shape, [], 64, it.saved_as)}))
        + POINTS_PER_TENSOR * (len(text(it.shape)) + POINT_BYTES)
        for name, it in samples.items()
    )
    plain = {name: (it.shape, [*it.values.items()], it.bits, it.saved_as) for name, it in samples.items()}
    return text(plain).ljust(sum(longest))


def parsed(contents: bytes | str) -> Samples:
    return {
        name: Sample(
            tuple(shape), {tuple(map(int, at)): _number(it) for at, it in values}, int(bits), str(saved_as)
        )
        for name, (shape, values, bits, saved_as) in dict(json.loads(contents)).items()
    }


def _number(value: float) -> float:
    return value if isinstance(value, int) else float(value)


def differences(trainers: Samples, others: Samples) -> Iterator[str]:
    """Merging an adapter and taking it out again moves a few elements far. Another base moves most of them.

    So an adapted weight differs only if most of its points do. In 16 bits, that takes all layers together.
    """
    compared: Counter[tuple[str, bool]] = Counter()
    moved: defaultdict[tuple[str, bool], list[str]] = defaultdict(list)
    for name, other in others.items():
        if (sample := trainers.get(name)) is None or sample.shape != other.shape:
            continue
        bits = min((it.bits for it in (sample, other) if it.bits), default=0)
        is_coarse, relative, absolute = 0 < bits <= 16, RELATIVE_ERROR, ABSOLUTE_ERROR
        if bits:
            relative, wear = (RELATIVE_ERROR, COARSE_WEAR) if is_coarse else (FINE_RELATIVE_ERROR, FINE_WEAR)
            absolute += wear * max(map(abs, sample.values.values()), default=0)
        group = IN_A_LAYER.sub(".", name) if is_coarse else name, is_coarse
        for point in (it for it in other.values if it in sample.values):
            one, two = sample.values[point], other.values[point]
            compared[group] += 1
            if math.isclose(one, two, rel_tol=0 if isinstance(two, int) else relative, abs_tol=absolute):
                continue
            if math.isinf(two) and abs(one) > torch.finfo(torch.float16).max:
                continue
            text = f"{name!r} has {one:.5g} at {list(point)}, where the target's has {two:.5g}"
            if bits:
                moved[group].append(text)
            else:
                yield text
    for group, texts in moved.items():
        if len(texts) > max(compared[group] / 2, MAX_STRAY_POINTS if group[1] else 0):
            yield texts[0]
