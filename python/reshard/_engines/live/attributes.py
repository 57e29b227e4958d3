"""A map is right for the model as it was when that was checked. A load may do more once that has changed.

It may clear a flag that a forward pass has set since, for instance. So any attribute that has changed ends
the map, unless the engine's own load has been seen to leave such a change alone. `Caches` has already taken
back the changes that brought a tensor.
"""

from __future__ import annotations

import contextlib
import weakref
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import torch

from .holders import ABSENT, Snapshot, Walk, is_same, items_of, path_of


@dataclass
class Lessons:
    """What the engine's own loads have shown about one model."""

    #: For each holder's path, the keys that change as the engine serves, and that a load leaves alone.
    harmless: dict[str, set[Any]] = field(default_factory=dict)
    #: Why the model gets no map until the engine is restarted.
    failure: str | None = None


_LESSONS: weakref.WeakKeyDictionary[torch.nn.Module, Lessons] = weakref.WeakKeyDictionary()


def lessons_of(model: torch.nn.Module) -> Lessons:
    return _LESSONS.setdefault(model, Lessons())


class Attributes:
    """All that a model can reach, as it is now."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._lessons, self._model = lessons_of(model), model
        self._snapshot = Snapshot(Walk(model).holders)

    def changed(self) -> list[str]:
        return [path_of(path, key) for path, _, key in self._changes()]

    @contextlib.contextmanager
    def tried(self) -> Iterator[None]:
        """For the engine's own load, to see what that does with the attributes that have changed."""
        changes = [(*it, _items(it[1]).get(it[2], ABSENT)) for it in self._changes()]
        # A table that has appeared may be emptied, and stay where it is.
        inside = Snapshot(Walk(self._model).holders if changes else ())
        yield
        touched = [it.holder.path for it in inside.changes()]
        # The load may also have put another holder in a place.
        after: dict[str, dict[Any, Any]] = {}
        for holder in Walk(self._model).holders if changes else ():
            after.setdefault(holder.path, {}).update(items_of(holder.table))
        for path, _, key, value in changes:
            own = path_of(path, key)
            is_emptied = any(it == own or it.startswith(f"{own}.") for it in touched)
            if is_emptied or not is_same(value, after.get(path, {}).get(key, ABSENT)):
                self._lessons.failure = f"it resets {own!r}, which the engine makes as it serves"
            else:
                self._lessons.harmless.setdefault(path, set()).add(key)

    def _changes(self) -> Iterator[tuple[str, Any, Any]]:
        for (path, table, _), _, keys in self._snapshot.changes():
            yield from ((path, table, it) for it in keys if it not in self._lessons.harmless.get(path, ()))


def _items(table: Any) -> dict[Any, Any]:
    return dict(items_of(table))
