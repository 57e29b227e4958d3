"""A map is right for the model as it was when that was checked. A load may do more once that has changed.

It may drop a cache that a forward pass has made since, for instance. So any attribute that has changed ends
the map, unless the engine's own load has been seen to leave such a change alone.
"""

from __future__ import annotations

import contextlib
import itertools
import operator
import weakref
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import torch

from .reachable import PASSED_OVER, PLAIN, holders, items_of, path_of

_ABSENT = object()


@dataclass
class Lessons:
    """What the engine's own loads have shown about one model."""

    #: For each holder's path, the keys that change as the engine serves, and that a load leaves alone.
    harmless: dict[str, set[Any]] = field(default_factory=dict)
    #: The paths of those that change, and that a load then resets. No map could do that.
    reset: set[str] = field(default_factory=set)


_LESSONS: weakref.WeakKeyDictionary[torch.nn.Module, Lessons] = weakref.WeakKeyDictionary()


def lessons_of(model: torch.nn.Module) -> Lessons:
    return _LESSONS.setdefault(model, Lessons())


class Attributes:
    """All that a model can reach, as it is now."""

    def __init__(self, model: torch.nn.Module) -> None:
        self._lessons, self._model = lessons_of(model), model
        self._all = [
            (path, it, self._watched(path, it)) for path, it in holders(model) if type(it) is not tuple
        ]
        calm, self._restless = [], []
        for path, holder, own in self._all:
            if len(own) == len(holder) and path not in self._lessons.harmless:
                calm.append(holder)
            else:
                allowed = {*own, *PASSED_OVER, *self._lessons.harmless.get(path, ())}
                self._restless.append((holder, own, allowed))
        # A pause compares nearly all of them without a loop in Python.
        self._views = [it.values() if isinstance(it, dict) else it for it in calm]
        self._lengths = list(map(len, self._views))
        self._views_in_use = list(itertools.compress(self._views, self._lengths))
        self._values = list(itertools.chain.from_iterable(self._views_in_use))

    def changed(self) -> list[str]:
        return [path_of(path, key) for path, _, key in self._changes()]

    @contextlib.contextmanager
    def tried(self) -> Iterator[None]:
        """For the engine's own load, to see what that does with the attributes that have changed."""
        changes = [(*it, _items(it[1]).get(it[2], _ABSENT)) for it in self._changes()]
        before = dict(holders(self._model)) if changes else {}
        # A cache that has appeared may be emptied, and stay where it is.
        inside = {path: _items(it) for path, it in before.items()}
        yield
        touched = [path for path, it in before.items() if any(_differing(inside[path], _items(it)))]
        # The load may also have put another holder in a place.
        after = dict(holders(self._model)) if changes else {}
        for path, _, key, value in changes:
            own = path_of(path, key)
            is_emptied = any(it == own or it.startswith(f"{own}.") for it in touched)
            if is_emptied or not _is_same(value, _items(after.get(path, ())).get(key, _ABSENT)):
                self._lessons.reset.add(own)
            else:
                self._lessons.harmless.setdefault(path, set()).add(key)

    def _changes(self) -> Iterator[tuple[str, Any, Any]]:
        for path, holder, own in () if self._is_surely_the_same() else self._all:
            yield from ((path, holder, key) for key in _differing(own, self._watched(path, holder)))

    def _is_surely_the_same(self) -> bool:
        return (
            list(map(len, self._views)) == self._lengths
            and all(map(operator.is_, itertools.chain.from_iterable(self._views_in_use), self._values))
            and all(_has_only(*it) for it in self._restless)
        )

    def _watched(self, path: str, holder: Any) -> dict[Any, Any]:
        harmless = self._lessons.harmless.get(path, ())
        return {key: it for key, it in items_of(holder) if key not in harmless and key not in PASSED_OVER}


def _has_only(holder: Any, own: dict[Any, Any], allowed: set[Any]) -> bool:
    now = holder if isinstance(holder, dict) else _items(holder)
    found = map(now.get, own, itertools.repeat(_ABSENT))
    return allowed.issuperset(now) and all(map(operator.is_, found, own.values()))


def _items(holder: Any) -> dict[Any, Any]:
    return dict(items_of(holder))


def _differing(old: dict[Any, Any], new: dict[Any, Any]) -> Iterable[Any]:
    return (it for it in old | new if not _is_same(old.get(it, _ABSENT), new.get(it, _ABSENT)))


def _is_same(old: Any, new: Any) -> bool:
    return old is new or (type(old) is type(new) and isinstance(old, PLAIN) and old == new)
