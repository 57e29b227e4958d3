"""Which launch a save continues, so that the catalog refuses a trainer that a later one has replaced."""

from __future__ import annotations

import re
import weakref
from collections.abc import Iterable
from contextlib import suppress
from multiprocessing.reduction import ForkingPickler
from typing import Any, NamedTuple

import torch

from reshard import Info, NotFound, Store
from reshard._native import draw_launch
from reshard._store import FirstLaunch

#: A checkpoint's `run` is this, and its trainer's first launch.
RUN_PREFIX = "saves-of-"
SAVERS_RUN = re.compile(RUN_PREFIX + "(launch-[0-9a-f]{32})")
#: How many launches of its own failed first saves a store remembers.
MAX_TRIES = 256
#: How much of a launch's name, which is half of its digits, a store has in common with its plain pickles.
KIN_CHARACTERS = len("launch-") + 16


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


class Kin(NamedTuple):
    """A plain pickle can't report its launch, so it and its original know each other's by how they begin."""

    prefix: str
    is_a_copy: bool

    def among(self, launches: Iterable[str]) -> FirstLaunch | None:
        return next((FirstLaunch(it) for it in launches if it.startswith(self.prefix)), None)


class Sights:
    """What a store knows of other trainers."""

    def __init__(self, by_model: dict[str, Sight] | None = None, kin: Kin | None = None) -> None:
        self.by_model = by_model or {}
        self.kin = kin

    def __reduce__(self) -> tuple[Any, ...]:
        self.kin = self.kin or Kin(draw_launch()[:KIN_CHARACTERS], is_a_copy=False)
        return Sights, (self.by_model.copy(), self.kin._replace(is_a_copy=True))

    def draw_launch(self) -> str:
        prefix = self.kin.prefix if self.kin else ""
        return prefix + draw_launch()[len(prefix) :]

    def note_save(self, model: str, launch: str) -> Sight:
        """It returns what the store knew before this first save."""
        sight = self.by_model.get(model, Sight())
        self.by_model[model] = sight._replace(own=(*sight.own, launch)[-MAX_TRIES:])
        return sight


ForkingPickler.register(Sights, lambda it: (Sights, (it.by_model.copy(), it.kin)))
_sights: weakref.WeakKeyDictionary[Store, Sights] = weakref.WeakKeyDictionary()


def sights_of(store: Store) -> Sights:
    return _sights.setdefault(store, Sights())


def share_sights(store: Store, sights: Sights) -> None:
    """A child's reader and writer each have a store. One fork or pickle gives both the same record."""
    _sights[store] = sights


def note_look(store: Store, model: str, timeout: float | None) -> frozenset[str]:
    """Before a store chooses a checkpoint. It returns the trainer that has the model, if that matters."""
    if model in first_launches(store):
        return frozenset()
    newest, record = store._newest_launch(model, timeout), sights_of(store)
    if record.kin is not None and record.kin.is_a_copy:
        # A copy that chooses a checkpoint is a trainer of its own, as each worker of a launcher is.
        record.by_model, record.kin = {}, None
    sights = record.by_model
    owner, sight = frozenset(filter(None, [newest])), sights.get(model, Sight())
    if sight.others is None and newest is None:
        latest = store.latest(model, timeout=timeout) or 0
        sights[model] = sight._replace(others=_last_saver(store, model, 0, timeout), knows_up_to=latest)
    elif sight.others is None:
        sights[model] = sight._replace(others=owner)
    return owner


def note_load(store: Store, model: str, loaded: Info, owner: frozenset[str], timeout: float | None) -> None:
    """`owner` is from the look that chose the version. If that is the latest, the owner has none later."""
    sights = sights_of(store).by_model
    if (others := sights.get(model, Sight()).others) is None:
        return
    if saver := SAVERS_RUN.fullmatch(loaded.run):
        others |= {saver[1]}
    if not owner <= others and store.versions(model, timeout=timeout)[-1:] == [loaded.version]:
        others |= owner
    if (known := sights[model].knows_up_to) is not None and known < loaded.version:
        known = loaded.version
    sights[model] = sights[model]._replace(others=others, knows_up_to=known)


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
