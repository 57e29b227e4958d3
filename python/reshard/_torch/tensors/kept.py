"""Whether a reader still has the values that versions leave out as frozen.

Such a version doesn't say what they are. They are those that the reader had when it first took one. Before
that they are whatever it has, unless a later version has written them.
"""

from __future__ import annotations

import contextlib
import itertools
import zlib
from collections.abc import Callable, Collection, Iterator, Mapping

import torch

from reshard import Info, InvalidArgument

from .frozen import is_within
from .values import backing, bytes_of

#: A trained tensor differs within so many elements, so the rest needn't leave its device.
HEAD = 1024


class KeptParts:
    """One rank's. Everywhere, `kept` are its own names for the tensors that a version leaves as they are."""

    def __init__(self) -> None:
        self._model: str | None = None
        #: What the last version has kept, and the sums of such tensors from before one first wrote them.
        self._last: frozenset[str] = frozenset()
        self._sums: dict[str, list[int] | None] = {}
        #: The tensors that don't have their frozen values, with the version that has written them.
        self._changed: dict[str, int] = {}
        #: The last version to keep each set of tensors, oldest first.
        self._writers: dict[frozenset[str], Info] = {}

    def forget(self, but_for: Collection[str] = ()) -> None:
        """For when the reader loses its weights, or gets others than a version's, except in these modules."""
        self._last = frozenset(it for it in self._last if is_within(it, but_for))
        self._sums = {name: it for name, it in self._sums.items() if is_within(name, but_for)}
        self._changed = {name: it for name, it in self._changed.items() if is_within(name, but_for)}
        self._writers = self._writers if but_for else {}

    def watched(self) -> Iterator[str]:
        """The tensors that the next write may read."""
        return itertools.chain(self._last, self._sums)

    def check(self, model: str, info: Info, kept: frozenset[str]) -> None:
        """Refuse a version that would be mixed with another. It touches no tensor."""
        if model != self._model or kept <= self._last:
            return
        unknown = set(kept - self._last - self._sums.keys())
        for left, writer in reversed(list(self._writers.items())):
            if _origin(writer) > _origin(info):
                # The run has gone back, so its next versions don't build on that one either.
                self._changed |= dict.fromkeys(unknown - left, writer.version)
            unknown &= left
        if name := min(kept & self._changed.keys(), default=None):
            raise InvalidArgument(
                f"version {info.version} leaves {name!r} out as frozen, but version {self._changed[name]} "
                "has put other values there; load a whole version that has the frozen values first, or "
                "start this reader anew from their checkpoint"
            )

    @contextlib.contextmanager
    def writing(
        self, model: str, info: Info, kept: frozenset[str], tensors: Callable[[], Mapping[str, torch.Tensor]]
    ) -> Iterator[None]:
        """The block writes the version. Tensors are read only if a part that was frozen is written."""
        if model != self._model:
            self._model = model
            self.forget()
        if thawed := self._last - kept - self._sums.keys():
            own = tensors()
            self._sums |= {name: list(_sums(own[name])) if name in own else None for name in thawed}
        written = self._sums.keys() - kept
        self._changed |= dict.fromkeys(written, info.version)
        self._writers.pop(kept, None)
        self._writers[kept], self._last = info, kept
        yield
        own = tensors() if written else {}
        self._changed = {
            name: info.version for name in written if not _has_sums(own.get(name), self._sums[name])
        }


def _origin(info: Info) -> int:
    return info.reverted_to or info.version


def _sums(tensor: torch.Tensor) -> Iterator[int]:
    for plain in backing(tensor):
        flat = plain.detach().reshape(-1)
        yield from (zlib.crc32(bytes_of(it.cpu()).numpy().data) for it in (flat[:HEAD], flat[HEAD:]))


def _has_sums(tensor: torch.Tensor | None, sums: list[int] | None) -> bool:
    if tensor is None or sums is None:
        return False
    return all(ours == theirs for ours, theirs in itertools.zip_longest(_sums(tensor), sums))
