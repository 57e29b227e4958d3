"""Descriptions of versions."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from . import _native


class TensorInfo(NamedTuple):
    """A whole tensor. `dtype` is a name such as "bf16". `alias_of` names the tensor that it is tied to."""

    name: str
    shape: tuple[int, ...]
    dtype: str
    alias_of: str | None


class _Tensors(Mapping[str, TensorInfo]):
    """Looks tensors up in the layout, so that a version with very many costs nothing until it is asked."""

    def __init__(self, version: _native.Version) -> None:
        self._version = version

    def __getitem__(self, name: str) -> TensorInfo:
        found = self._version.tensor(name) if isinstance(name, str) else None
        if found is None:
            raise KeyError(name)
        return TensorInfo(*found)

    def __iter__(self) -> Iterator[str]:
        return iter(self._version.names())

    def __len__(self) -> int:
        return self._version.tensor_count()

    def __repr__(self) -> str:
        return f"<{len(self)} tensors>"

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (list(self.items()),)


@dataclass(frozen=True)
class Info:
    """A committed version.

    Attributes:
        version: Its number.
        meta: What the writers gave to `publish`, or None.
        run: The launch that published it.
        time: When it was committed, in seconds since the Unix epoch.
        pins: Its pins.
        nbytes: The size of one copy.
        durability: "disk" or "memory".
        layout: A hash that is equal for versions with the same tensors, cut the same way.
        tensors: Its tensors by name, aliases included.
        step: The training step that the writers gave to `publish`, or None.
    """

    version: int
    meta: Any
    run: str
    time: float
    pins: tuple[str, ...]
    nbytes: int
    durability: str
    layout: str
    tensors: Mapping[str, TensorInfo]
    step: int | None = None


def describe(version: _native.Version) -> Info:
    return Info(
        version=version.number,
        meta=None if version.meta is None else json.loads(version.meta),
        run=version.run,
        time=version.time_ms / 1000,
        pins=tuple(version.pins),
        nbytes=version.nbytes,
        durability=version.durability,
        layout=version.layout,
        tensors=_Tensors(version),
        step=version.step,
    )
