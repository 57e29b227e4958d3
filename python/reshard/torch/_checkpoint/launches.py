"""Which launch a save continues, so that the catalog refuses a trainer that a later one has replaced."""

from __future__ import annotations

import weakref

import torch

from reshard import Store
from reshard._native import draw_launch
from reshard._store import FirstLaunch


class SharedLaunch:
    """Memory in which torch's saving process, which has other stores, tells this one of a first launch."""

    def __init__(self) -> None:
        self._text = torch.zeros(len(draw_launch()), dtype=torch.uint8, device="cpu")
        self._text.share_memory_()  # type: ignore[no-untyped-call]

    def get(self) -> FirstLaunch | None:
        return FirstLaunch(self._text.numpy().tobytes().decode()) if self._text.all() else None

    def set(self, launch: str) -> None:
        self._text.numpy()[:] = list(launch.encode())


_shared: weakref.WeakKeyDictionary[Store, dict[str, SharedLaunch]] = weakref.WeakKeyDictionary()


def shared_launch(store: Store, model: str) -> SharedLaunch:
    by_model = _shared.setdefault(store, {})
    return by_model.get(model) or by_model.setdefault(model, SharedLaunch())


def first_launches(store: Store) -> dict[str, FirstLaunch]:
    """By model, the launch that the store's next save continues."""
    elsewhere = {model: launch for model, it in _shared.get(store, {}).copy().items() if (launch := it.get())}
    return elsewhere | store._first_launches
