"""Which launch a save continues, so that the catalog refuses a trainer that a later one has replaced."""

from __future__ import annotations

import weakref
from contextlib import suppress
from typing import NamedTuple

import torch

from reshard import NotFound, Store
from reshard._native import draw_launch
from reshard._store import FirstLaunch

#: A checkpoint's `run` is this, and its trainer's first launch.
RUN_PREFIX = "saves-of-"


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


class Sight(NamedTuple):
    """A model's newest version at some moment.

    The catalog knows nothing of a trainer before its first save. So that save is refused if another trainer
    has begun to save since this one looked for its checkpoint.
    """

    version: int = 0
    run: str = ""

    @classmethod
    def of(cls, store: Store, model: str, timeout: float | None) -> Sight:
        for version in reversed(store.versions(model, timeout=timeout)):
            with suppress(NotFound):
                return cls(version, store.info(model, version, timeout=timeout).run)
        return cls()

    def shows_a_new_trainer(self, since: Sight) -> bool:
        return self.version > since.version and self.run != since.run and self.run.startswith(RUN_PREFIX)


_sights: weakref.WeakKeyDictionary[Store, dict[str, Sight]] = weakref.WeakKeyDictionary()


def sights(store: Store) -> dict[str, Sight]:
    """By model, that of the store's last load, or else of its first `exists`."""
    return _sights.setdefault(store, {})
