"""Digests that name the tensors of an adapter's base. See `journal/base-digests.md`.

Each is the sum of a tensor's elements, as unsigned integers, times odd keys of their rows and columns, modulo
2^64. So it adds up over any sharding, and a change to one element always changes it.
"""

from __future__ import annotations

import functools
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import torch

from reshard import InvalidArgument, _native
from reshard._torch.tensors.values import memory_of

BASE_DIGESTS = "base_digests.json"
MODULUS = 1 << 64
#: Two sides may have a base in different dtypes, so a digest also has the sums of these casts.
CASTS = {
    torch.float64: (torch.float32, torch.bfloat16, torch.float16),
    torch.float32: (torch.bfloat16, torch.float16),
    torch.bfloat16: (torch.float16,),
    torch.float16: (torch.bfloat16,),
}
#: A wider element counts as several columns.
WORDS = {1: torch.uint8, 2: torch.uint16, 4: torch.uint32}
#: The elements that are summed at once. A device needs 16 bytes for each, and a cast up to 4.
HOST_ELEMENTS, DEVICE_ELEMENTS = 1 << 25, 1 << 22
#: A model has few distinct shapes and cuts, however many tensors it has.
CACHED_KEYS = 128

_Index: TypeAlias = tuple[int, ...]


class Digest(NamedTuple):
    #: That of the whole tensor.
    shape: _Index
    dtype: str
    #: By dtype.
    sums: dict[str, int]

    def matches(self, other: Digest) -> bool:
        """Whether the two have the same bits, or the narrower is the other's cast."""
        shared = {self.dtype, other.dtype} & self.sums.keys() & other.sums.keys()
        return self.shape == other.shape and any(self.sums[it] == other.sums[it] for it in shared)


#: Those of whole tensors, by name.
Digests: TypeAlias = dict[str, Digest]
#: Those of one rank's boxes, by the tensor's name, and the box's offset and size.
Parts: TypeAlias = dict[tuple[str, _Index, _Index], Digest]


def digest_of(values: torch.Tensor, offset: _Index, shape: _Index, last: Digest | None = None) -> Digest:
    """That of a box at `offset` in a whole of `shape`. If it is still the `last`, nothing is cast."""
    dtype, own = _name(values.dtype), _sum(values, offset, shape, values.dtype)
    if last is not None and (last.shape, last.dtype, last.sums[last.dtype]) == (shape, dtype, own):
        return last
    casts = {_name(it): _sum(values, offset, shape, it) for it in CASTS.get(values.dtype, ())}
    return Digest(shape, dtype, {dtype: own} | casts)


def of_wholes(tensors: Iterable[tuple[str, torch.Tensor]]) -> Digests:
    return {name: digest_of(it, (0,) * it.ndim, tuple(it.shape)) for name, it in tensors if it.numel()}


def joined(of_ranks: Iterable[Parts]) -> Digests:
    """Add up the ranks' boxes. One that several ranks have counts once."""
    boxes: Parts = {}
    for place, digest in (it for parts in of_ranks for it in parts.items()):
        if not boxes.setdefault(place, digest).matches(digest):
            raise InvalidArgument(
                f"the ranks have different values in {place[0]!r} of the adapter's base model; load the same "
                "base on all"
            )
    wholes: Digests = {}
    elements: defaultdict[str, int] = defaultdict(int)
    for (name, _, size), digest in boxes.items():
        elements[name] += math.prod(size)
        sums = wholes[name].sums if name in wholes else dict.fromkeys(digest.sums, 0)
        added = {kind: (it + sums[kind]) % MODULUS for kind, it in digest.sums.items() if kind in sums}
        wholes[name] = digest._replace(sums=added)
    if partial := [name for name, it in wholes.items() if elements[name] != math.prod(it.shape)]:
        raise InvalidArgument(
            f"an adapter's base model is compared whole, and these ranks have only a part of {partial[0]!r}; "
            "give a `group` with all ranks over which it is sharded"
        )
    return wholes


def differing(ours: Digests, theirs: Digests) -> list[str]:
    """The tensors that two models don't both have alike."""
    alike = {name for name in ours.keys() & theirs.keys() if ours[name].matches(theirs[name])}
    return sorted((ours.keys() | theirs.keys()) - alike)


def lacking(base: Digests, checkpoint: Digests, *, by_name: bool) -> Iterator[str]:
    """The base's tensors that a checkpoint doesn't have alike.

    Loading may add or drop a prefix. A tensor that has no namesake, as a tied one, may be any of the others.
    """
    named, shaped = defaultdict(list), defaultdict(list)
    for name, digest in checkpoint.items():
        named[name.partition(".")[2]].append(digest)
        shaped[digest.shape].append(digest)
    for name, digest in sorted(base.items()):
        namesake = checkpoint.get(name) or checkpoint.get(name.partition(".")[2])
        namesakes = ([namesake] if namesake else named[name]) if by_name else []
        if not any(map(digest.matches, namesakes or shaped[digest.shape])):
            yield name


def written(digests: Digests) -> str:
    """Its size depends on no value, since a writer's files keep theirs."""
    plain = {
        name: (it.shape, it.dtype, {kind: f"{total:016x}" for kind, total in it.sums.items()})
        for name, it in digests.items()
    }
    return json.dumps(plain, separators=(",", ":"), sort_keys=True)


def parsed(contents: bytes, owner: str) -> Digests:
    try:
        return {
            name: Digest(tuple(map(int, shape)), str(dtype), _numbers(dict(sums)))
            for name, (shape, dtype, sums) in dict(json.loads(contents)).items()
        }
    except (TypeError, ValueError) as error:
        raise InvalidArgument(f"{BASE_DIGESTS} of {owner} has no digests of a base: {error}") from error


def _numbers(sums: Mapping[str, str]) -> dict[str, int]:
    return {kind: int(it, 16) for kind, it in sums.items()}


def _name(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


def _sum(values: torch.Tensor, offset: _Index, shape: _Index, dtype: torch.dtype) -> int:
    size, offset = tuple(values.shape) or (1,), offset or (0,)
    word = WORDS[min(dtype.itemsize, 4)]
    lanes = dtype.itemsize // word.itemsize
    rows = _keys(1, offset[:-1], size[:-1], shape[:-1], values.device)
    columns = _keys(2, (offset[-1] * lanes,), (size[-1] * lanes,), (0,), values.device)
    step = max((HOST_ELEMENTS if values.is_cpu else DEVICE_ELEMENTS) // size[-1], 1)
    sum_of = _on_the_host if values.is_cpu else _on_a_device
    blocks = zip(
        torch.split(values.detach().reshape(-1, size[-1]), step), torch.split(rows, step), strict=True
    )
    total = sum(sum_of(it.to(dtype).flatten().contiguous().view(word), keys, columns) for it, keys in blocks)
    return int(total) % MODULUS


def _on_the_host(words: torch.Tensor, rows: torch.Tensor, columns: torch.Tensor) -> Any:
    data = np.frombuffer(memory_of(words), np.uint8)
    keys = (it.numpy().view(np.uint64) for it in (rows, columns))
    return _native.keyed_sum(data, next(keys), next(keys), torch.get_num_threads())


def _on_a_device(words: torch.Tensor, rows: torch.Tensor, columns: torch.Tensor) -> Any:
    """It waits for nothing, and only the sum crosses the bus."""
    return ((words.view(len(rows), -1).to(torch.int64) * columns).sum(1) * rows).sum()


@functools.lru_cache(CACHED_KEYS)
def _keys(kind: int, offset: _Index, size: _Index, shape: _Index, device: torch.device) -> torch.Tensor:
    """For each place in a box, the bits of its number in the whole, mixed as SplitMix64 does."""
    places = np.zeros(1, np.uint64)
    for start, count, length in zip(offset, size, shape, strict=True):
        places = (
            places[:, None] * np.uint64(length) + np.arange(start, start + count, dtype=np.uint64)
        ).ravel()
    keys = (places * np.uint64(2) + np.uint64(kind)) * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        keys = (keys ^ (keys >> np.uint64(shift))) * np.uint64(factor)
    return torch.from_numpy((keys | np.uint64(1)).view(np.int64)).to(device)
