"""Each table, list and set in which a model may keep a tensor, and what changes in them."""

from __future__ import annotations

import collections
import contextlib
import functools
import itertools
import logging
import operator
import sys
import types
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import torch

from .code import is_known

#: How many attributes, items or closures away from a module a tensor may be.
DEPTH = 6
#: The engines' own attributes that change as they serve, and that have nothing of the weights. An engine may
#: unmap its cache for an update.
PASSED_OVER = {"kv_cache", "lora_manager", "punica_wrapper", "online_quantization_time"}
PASSED_OVER |= {"_forward_method", "attn_boundary", "ffn_boundary", "_reshard_bias", "_reshard_has_run"}
PASSED_OVER |= {"__builtins__", "__loader__", "__spec__", "__warningregistry__", "__annotations__"}

ABSENT = object()
PLAIN = (str, int, float, types.NoneType)
_OPAQUE: tuple[type, ...] = (
    torch.Tensor,
    type,
    types.ModuleType,
    logging.Logger,
    *weakref.ProxyTypes,
    *PLAIN,
)
_CONTAINERS = (dict, list, tuple, set, collections.deque)


class Holder(NamedTuple):
    path: str
    table: Any
    #: The ids of the module, file or class where the path starts, and of each object along it.
    owners: tuple[int, ...]


class Change(NamedTuple):
    holder: Holder
    #: What it had, and the keys that differ now.
    before: dict[Any, Any]
    keys: list[Any]


class Walk:
    """It starts from a model's modules, and from the files and classes of a plugin's among them.

    Attributes:
        shared: The ids of the objects that several of those reach. They may be the whole engine's.
    """

    def __init__(self, model: torch.nn.Module) -> None:
        self.holders: list[Holder] = []
        self.shared: set[int] = set()
        modules = dict(model.named_modules())
        # It keeps what it has seen, so that no id is used again.
        self._seen: dict[int, tuple[Any, int]] = {id(it): (it, id(it)) for it in modules.values()}
        for name, module in modules.items():
            self._enter(Holder(name, vars(module), (id(module),)), DEPTH)
        kinds = dict.fromkeys(
            it for kind in dict.fromkeys(map(type, modules.values())) for it in kind.__mro__
        )
        # A program's own variables are no part of its model.
        own = [it for it in kinds if not is_known(it.__module__) and it.__module__ != "__main__"]
        for file in filter(None, map(sys.modules.get, dict.fromkeys(it.__module__ for it in own))):
            self._enter(Holder(f"<{file.__name__}>", vars(file), (id(file),)), DEPTH, is_global=True)
        for kind in own:
            self._enter(Holder(f"<{kind.__name__}>", _OfClass(kind), (id(kind),)), DEPTH, is_global=True)

    def within(self, value: Any) -> Iterator[Any]:
        """A value that has come since the walk, and all that is new inside it."""
        inner = object.__new__(Walk)
        inner.holders, inner.shared, inner._seen = [], set(), collections.ChainMap({}, self._seen)  # type: ignore[assignment]
        inner._enter(Holder("", [value], (0,)), DEPTH)
        return (it for holder in inner.holders for _, it in items_of(holder.table))

    def _enter(self, holder: Holder, depth: int, *, is_global: bool = False) -> None:
        self.holders.append(holder)
        path, table, owners = holder
        for key, it in items_of(table) if table and depth > 1 and not isinstance(table, set) else ():
            # `isinstance` would ask a proxy, whose object may be gone.
            if issubclass(type(it), _OPAQUE) or key in PASSED_OVER:
                continue
            if seen := self._seen.get(id(it)):
                if seen[1] != owners[0]:
                    self.shared.add(id(it))
            elif isinstance(it, _CONTAINERS):
                self._seen[id(it)] = it, owners[0]
                self._enter(Holder(path_of(path, key), it, owners), depth - 1, is_global=is_global)
            # A file also has what it imports from the engine.
            elif not (is_global and is_known(type(it).__module__)):
                self._seen[id(it)] = it, owners[0]
                for inner in _tables_of(it):
                    self._enter(Holder(path_of(path, key), inner, (*owners, id(it))), depth - 1)


class Snapshot:
    """What some holders have now. A pause compares them with that, without a loop in Python."""

    def __init__(self, holders: Iterable[Holder]) -> None:
        self._holders = [it for it in holders if not isinstance(it.table, tuple)]
        self._views = [
            dict.values(it.table) if isinstance(it.table, dict) else it.table for it in self._holders
        ]
        self._lengths = list(map(len, self._views))
        # It must not keep a KV cache alive.
        self._before = {
            at: {key: ABSENT if key in PASSED_OVER else it for key, it in items_of(holder.table)}
            for at, holder in enumerate(self._holders)
            if holder.table
        }
        self._are_watched = [it is not ABSENT for own in self._before.values() for it in own.values()]
        self._values = [it for own in self._before.values() for it in own.values() if it is not ABSENT]
        self._places = [at for at, own in self._before.items() for it in own.values() if it is not ABSENT]

    def changes(self) -> Iterator[Change]:
        lengths = map(len, self._views)
        changed = set(itertools.compress(itertools.count(), map(operator.ne, lengths, self._lengths)))
        views = list(self._views)
        for at in changed:
            views[at] = self._before.get(at, {}).values()
        values = itertools.chain.from_iterable(itertools.compress(views, self._lengths))
        differ = map(operator.is_not, itertools.compress(values, self._are_watched), self._values)
        changed.update(itertools.compress(self._places, differ))
        for at in sorted(changed):
            holder, before = self._holders[at], self._before.get(at, {})
            if keys := list(differing(before, dict(items_of(holder.table)))):
                yield Change(holder, before, keys)


def put_back(change: Change) -> None:
    table, before = change.holder.table, change.before
    if isinstance(table, list | set | collections.deque):
        table.clear()
        (table.update if isinstance(table, set) else table.extend)(before.values())
        return
    for key in change.keys:
        if key in before:
            table[key] = before[key]
        else:
            del table[key]


def items_of(table: Any) -> list[tuple[Any, Any]]:
    if isinstance(table, set):
        return [(it, it) for it in table]
    # A subclass may load its values on demand.
    if isinstance(table, dict):
        return list(dict.items(table))
    return table.items() if isinstance(table, _Cells) else list(enumerate(table))


def path_of(path: str, key: Any) -> str:
    module, _, last = path.rpartition(".")
    return f"{module if last in ('_parameters', '_buffers') else path}.{key}".removeprefix(".")


def differing(old: dict[Any, Any], new: dict[Any, Any]) -> Iterable[Any]:
    keys = (it for it in old | new if it not in PASSED_OVER)
    return (it for it in keys if not is_same(old.get(it, ABSENT), new.get(it, ABSENT)))


def is_same(old: Any, new: Any) -> bool:
    return old is new or (type(old) is type(new) and isinstance(old, PLAIN) and old == new)


def _tables_of(it: Any) -> Iterator[Any]:
    if isinstance(it, functools.partial):
        yield it.func, it.args, it.keywords
    elif isinstance(it, types.MethodType):
        yield (it.__self__,)
    elif isinstance(it, types.FunctionType):
        yield from [_Closure(it.__closure__)] if it.__closure__ else ()
    else:
        if isinstance(own := getattr(it, "__dict__", None), dict):
            yield own
        if slots := _slots_of(type(it)):  # type: ignore[arg-type]
            yield _Slots(it, slots)


@functools.cache
def _slots_of(kind: type) -> dict[str, Any]:
    own = (vars(it) for it in kind.__mro__ if "__slots__" in vars(it))
    return {name: it for each in own for name, it in each.items() if type(it) is types.MemberDescriptorType}


class _Cells:
    """A table of the variables that have a value at any time. To iterate gives those values."""

    def items(self) -> list[tuple[Any, Any]]:
        raise NotImplementedError

    def __len__(self) -> int:
        return len(self.items())

    def __iter__(self) -> Iterator[Any]:
        return (it for _, it in self.items())

    def __getitem__(self, key: Any) -> Any:
        return dict(self.items())[key]


class _Closure(_Cells):
    def __init__(self, cells: Sequence[types.CellType]) -> None:
        self._cells = cells

    def items(self) -> list[tuple[Any, Any]]:
        found = []
        for at, it in enumerate(self._cells):
            try:
                found.append((at, it.cell_contents))
            except ValueError:
                continue
        return found

    def __setitem__(self, at: int, value: Any) -> None:
        self._cells[at].cell_contents = value

    def __delitem__(self, at: int) -> None:
        del self._cells[at].cell_contents


class _Slots(_Cells):
    def __init__(self, owner: Any, slots: dict[str, Any]) -> None:
        self._owner, self._slots = owner, slots

    def items(self) -> list[tuple[Any, Any]]:
        found = []
        for name, it in self._slots.items():
            with contextlib.suppress(AttributeError):
                found.append((name, it.__get__(self._owner)))
        return found

    def __setitem__(self, name: str, value: Any) -> None:
        self._slots[name].__set__(self._owner, value)

    def __delitem__(self, name: str) -> None:
        self._slots[name].__delete__(self._owner)


class _OfClass(_Cells):
    def __init__(self, kind: type) -> None:
        self._kind = kind

    def items(self) -> list[tuple[Any, Any]]:
        return list(vars(self._kind).items())

    def __setitem__(self, name: str, value: Any) -> None:
        setattr(self._kind, name, value)

    def __delitem__(self, name: str) -> None:
        delattr(self._kind, name)
