"""Which launch a save continues, so that the catalog refuses a trainer that a later one has replaced."""

from __future__ import annotations

import weakref
from contextlib import suppress
from typing import NamedTuple

import torch

from reshard import Info, NotFound, Store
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
    """The newest checkpoint that a trainer knows of.

    The catalog knows nothing of a trainer before its first save. So that save is refused if another trainer
    has begun to save since this one first looked for its checkpoint, unless it has loaded that one's state.
    """

    version: int = 0
    run: str = ""

    @classmethod
    def of(cls, store: Store, model: str, timeout: float | None, after: int = 0) -> Sight:
        """That of the newest checkpoint. Imports and publishes say nothing of who saves."""
        for version in reversed([it for it in store.versions(model, timeout=timeout) if it > after]):
            with suppress(NotFound):
                if (run := store.info(model, version, timeout=timeout).run).startswith(RUN_PREFIX):
                    return cls(version, run)
        return cls()

    def with_loaded(self, info: Info) -> Sight:
        return max(self, Sight(info.version, info.run)) if info.run.startswith(RUN_PREFIX) else self

    def misses_a_trainer(self, store: Store, model: str, timeout: float | None) -> bool:
        return Sight.of(store, model, timeout, after=self.version).run not in ("", self.run)


_sights: weakref.WeakKeyDictionary[Store, dict[str, Sight]] = weakref.WeakKeyDictionary()


def sights(store: Store) -> dict[str, Sight]:
    """By model, that of the store's first look for a checkpoint, with what it has loaded since."""
    return _sights.setdefault(store, {})
