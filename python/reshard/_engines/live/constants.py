"""What a load writes that comes from no version, such as padding and default scales."""

from __future__ import annotations

import weakref
from collections.abc import Collection, Iterable, Iterator

import torch

from ..uploads import Uploads
from .strided import Copy, between
from .views import ends_of


class Filled:
    """Follows which bytes a load fills from nothing. What it copies from older memory may be any state."""

    def __init__(self) -> None:
        self._places: weakref.WeakKeyDictionary[torch.UntypedStorage, set[Copy]] = weakref.WeakKeyDictionary()

    def note(self, read: Iterable[torch.Tensor], written: Iterable[torch.Tensor]) -> None:
        is_constant = all(_has_memory(it) and it.untyped_storage() in self._places for it in read)
        for it in filter(_has_memory, written):
            if is_constant:
                end = int(it.storage_offset()), it.stride()
                place = between(it.itemsize, it.shape, end, end)
                self._places.setdefault(it.untyped_storage(), set()).add(place)
            else:
                self._places.pop(it.untyped_storage(), None)

    def within(
        self, storages: Collection[torch.UntypedStorage]
    ) -> Iterator[tuple[torch.UntypedStorage, Copy]]:
        return ((it, place) for it, places in self._places.items() if it in storages for place in places)


class Constants:
    """It keeps what some places have now."""

    def __init__(self, places: Iterable[tuple[torch.UntypedStorage, Copy]]) -> None:
        self._zeros: list[torch.Tensor] = []
        others = []
        for storage, place in places:
            if (it := ends_of(place, storage, storage)[0]).any():
                others.append((it, it.to("cpu", copy=True)))
            else:
                self._zeros.append(it)
        self._others = Uploads(others)

    def write(self) -> None:
        if self._zeros:
            torch._foreach_zero_(self._zeros)
        self._others.start()


def _has_memory(it: torch.Tensor) -> bool:
    return it.layout is torch.strided and it.numel() > 0 and not it.is_meta
