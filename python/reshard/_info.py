"""Descriptions of versions."""

import functools
import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

from . import _json, _native
from ._files import FILE_PREFIX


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
        is_text = isinstance(name, str) and name == name.encode(errors="replace").decode()
        is_tensor = is_text and not name.startswith(FILE_PREFIX)
        found = self._version.tensor(name) if is_tensor else None
        if found is None:
            raise KeyError(name)
        return TensorInfo(*found)

    def __iter__(self) -> Iterator[str]:
        return (name for name in self._version.names() if not name.startswith(FILE_PREFIX))

    def __len__(self) -> int:
        return self._version.tensor_count() - len(self.file_sizes)

    @functools.cached_property
    def file_sizes(self) -> dict[str, int]:
        """The bytes in each of the version's files, by the name of the tensor that holds it."""
        found = (self._version.tensor(name) for name in self._version.names() if name.startswith(FILE_PREFIX))
        return {it[0]: math.prod(it[1]) for it in found if it is not None}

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
        changed_fraction: The share of its elements that differ from the version before. It is None if they
            weren't compared, as in a writer's first version.
        stored_bytes: What one copy of it added to the disks. It is None for a version from before 0.4.
        reverted_to: If `revert` made it, the version that was first published with its contents.
        saved: Whether two stores have read it back. Until then it is only committed, and may be lost.
        archived: Whether it is in its model's archive.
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
    changed_fraction: float | None = None
    stored_bytes: int | None = None
    reverted_to: int | None = None
    saved: bool = True
    archived: bool = False


def describe(version: _native.Version) -> Info:
    return Info(
        version=version.number,
        meta=None if version.meta is None else _json.loads(version.meta),
        run=version.run,
        time=version.time_ms / 1000,
        pins=tuple(version.pins),
        nbytes=version.nbytes,
        durability=version.durability,
        layout=version.layout,
        tensors=_Tensors(version),
        step=version.step,
        changed_fraction=version.changed_fraction,
        stored_bytes=version.stored_bytes,
        reverted_to=version.reverted_to,
        saved=version.saved,
        archived=version.archived,
    )


def file_size(info: Info, name: str) -> int | None:
    """The bytes in one of a version's files, if it has that."""
    assert isinstance(info.tensors, _Tensors)
    return info.tensors.file_sizes.get(FILE_PREFIX + name)
