"""Which launch a save continues, so that the catalog refuses a trainer that a later one has replaced."""

from __future__ import annotations

import re
import weakref
from contextlib import suppress
from typing import NamedTuple

import torch

from reshard import Info, NotFound, Store
from reshard._native import draw_launch
from reshard._store import FirstLaunch

#: A checkpoint's `run` is this, and its trainer's first launch.
RUN_PREFIX = "saves-of-"
SAVERS_RUN = re.compile(RUN_PREFIX + "(launch-[0-9a-f]{32})")
#: How many launches of its own failed first saves a store remembers.
MAX_TRIES = 256


class SharedLaunch:
    """Memory in which a process and its children, such as torch's saving process, share a first launch."""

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
    """The first launches of the trainers from which a store's first save may take a model."""

    #: The one that had it at the store's first look for a checkpoint, and those whose state it has loaded.
    #: A store that has never looked has None.
    others: frozenset[str] | None = None
    #: Those of its own tries, whose openings may have succeeded unheard.
    own: tuple[str, ...] = ()
    #: If its first look was before an upgrade's finish, the latest version then, or a later loaded one.
    knows_up_to: int | None = None


_sights: weakref.WeakKeyDictionary[Store, dict[str, Sight]] = weakref.WeakKeyDictionary()


def sights_of(store: Store) -> dict[str, Sight]:
    return _sights.setdefault(store, {})


def share_sights(store: Store, sights: dict[str, Sight]) -> None:
    """A child's reader and writer each have a store. One fork or pickle gives both the same dict."""
    _sights[store] = sights


def note_look(store: Store, model: str, timeout: float | None) -> frozenset[str]:
    """Before a store chooses a checkpoint. It returns the trainer that has the model, if that matters."""
    if model in first_launches(store):
        return frozenset()
    newest, sights = store._newest_launch(model, timeout), sights_of(store)
    owner, sight = frozenset(filter(None, [newest])), sights.get(model, Sight())
    if sight.others is None and newest is None:
        latest = store.latest(model, timeout=timeout) or 0
        sights[model] = sight._replace(others=_last_saver(store, model, 0, timeout), knows_up_to=latest)
    elif sight.others is None:
        sights[model] = sight._replace(others=owner)
    return owner


def note_load(store: Store, model: str, loaded: Info, owner: frozenset[str], timeout: float | None) -> None:
    """`owner` is from the look that chose the version. If that is the latest, the owner has none later."""
    sights = sights_of(store)
    if (others := sights.get(model, Sight()).others) is None:
        return
    if saver := SAVERS_RUN.fullmatch(loaded.run):
        others |= {saver[1]}
    if not owner <= others and store.versions(model, timeout=timeout)[-1:] == [loaded.version]:
        others |= owner
    if (known := sights[model].knows_up_to) is not None and known < loaded.version:
        known = loaded.version
    sights[model] = sights[model]._replace(others=others, knows_up_to=known)


def note_save(store: Store, model: str, launch: str) -> Sight:
    """It returns what the store knew before this save."""
    if model in first_launches(store):
        return Sight()
    sights = sights_of(store)
    sight = sights.get(model, Sight())
    sights[model] = sight._replace(own=(*sight.own, launch)[-MAX_TRIES:])
    return sight


def owner_of(store: Store, model: str, sight: Sight, timeout: float | None) -> frozenset[str]:
    """The first launch of the trainer that has the model, unless none has.

    The catalog never learns of one that began before an upgrade's finish, but its checkpoints show it.
    """
    if newest := store._newest_launch(model, timeout):
        return frozenset([newest])
    return frozenset() if sight.knows_up_to is None else _last_saver(store, model, sight.knows_up_to, timeout)


def _last_saver(store: Store, model: str, after: int, timeout: float | None) -> frozenset[str]:
    """The first launch of the trainer that saved the newest checkpoint after a version, unless none did."""
    for version in reversed([it for it in store.versions(model, timeout=timeout) if it > after]):
        with suppress(NotFound):
            info = store.info(model, version, timeout=timeout)
            if info.reverted_to is None and (saver := SAVERS_RUN.fullmatch(info.run)):
                return frozenset([saver[1]])
    return frozenset()
