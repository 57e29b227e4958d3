"""Noticing that what `state_dict()` returned has parted from its module, as offloading makes it do.

The caller may mean the module's weights or the dict's, so the call is refused. The dict is never changed.

Shared memory doesn't show where a dict came from, since a module may only have borrowed it. But `state_dict`
detaches, which shares autograd's version counter as well. Setting `data` neither begins nor ends that.
"""

from __future__ import annotations

import ctypes
import functools
import gc
import itertools
import weakref
from collections import defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import torch
from torch.nn import Module
from torch.utils.weak import WeakIdKeyDictionary

from reshard import InvalidArgument

from ._census import live_modules
from ._fsdp import Shards, shards_by_module
from ._state import PLAIN_CLASSES, stem
from ._values import backing, is_wrapper, starts, storages

#: A `c10::TensorImpl` is longer than this, and points to its version counter from one of these words.
HEAD_WORDS = 8


class _Place(NamedTuple):
    module: Module
    table: str
    name: str
    tensor: torch.Tensor


class _Origin(NamedTuple):
    """Where an entry was detached from. A weak reference to the tensor itself would break `to()`."""

    module: weakref.ref[Module]
    table: str
    name: str
    counter: int
    #: The `__dict__` of a tensor with no counter, which tells it from a later one at the same address. It is
    #: kept only if it is empty, as after `assign=True`, since attributes may keep their module alive.
    attributes: dict[str, Any] | None
    #: Whether it is a buffer that is the entry itself, as with `keep_vars`. One that was assigned from the
    #: dict is that too, so it counts only while a parameter of its module is among `followed`. If its module
    #: has none, it counts while the dict's parameters are all `in_place`.
    is_entry: bool

    def tensor(
        self, shards: Shards, held: Any, followed: Collection[int], in_place: bool
    ) -> torch.Tensor | None:
        """What is there now. It is None for another parameter, since a borrowed one is given back so."""
        if (module := self.module()) is None:
            return None
        if self.is_entry:
            own = [id(it) in followed for it in module._parameters.values() if it is not None]
            if not (any(own) if own else in_place):
                return None
        if self.name not in (table := vars(module)[self.table]):
            return None
        now: torch.Tensor | None = shards.get(id(module), {}).get(self.name, table[self.name])
        if now is None:
            return None
        if self.attributes is not None:
            return now if vars(now) is self.attributes else None
        if _counter(now) == self.counter:
            return now
        # `to()` replaces a buffer, and swaps all that is inside a wrapper, such as a DTensor. If torch is set
        # to swap tensors, `assign=True` swaps a buffer.
        is_swapped = held.get(module, {}).get(self.name) is now
        return now if is_swapped != (self.table == "_buffers") else None


class _Link(NamedTuple):
    """An entry's memory when it was last seen, and where it came from."""

    memory: set[weakref.ref[torch.UntypedStorage]]
    origins: list[_Origin]
    #: The `id`s of the modules that shared the memory from the start.
    sharers: set[int]
    #: The modules that took it later, as when a model and its average swap weights.
    takers: dict[int, weakref.ref[Module]]

    def is_taken(self, entry: torch.Tensor) -> bool:
        modules = (it for known in self.takers.values() if (it := known()) is not None)
        tables = (table for module in modules for table in (module._parameters, module._buffers))
        return any(it is not None and _shares(it, entry) for table in tables for it in table.values())


class _Watch:
    def __init__(self, entries: dict[str, torch.Tensor]) -> None:
        self._links: dict[str, _Link] = {}
        #: Where a renewed entry's origin is sought, since a search of all modules is too slow for every call.
        self._modules: dict[int, weakref.ref[Module]] = {}
        #: By module and name, its buffers and wrappers. An `id` wouldn't do, since a later one may get it.
        self._held: Any = WeakIdKeyDictionary()
        modules, ids = live_modules(), set(map(id, entries.values()))
        #: Where the entries that are parameters themselves, as with `keep_vars`, were at first.
        self._homes = [
            (weakref.ref(module), name)
            for module in modules
            for name, it in list(vars(module)["_parameters"].items())
            if id(it) in ids
        ]
        self.link(entries, modules)

    def link(
        self, entries: dict[str, torch.Tensor], modules: Iterable[Module], renewed: bool = False
    ) -> None:
        """Add the origins that these modules have. `renewed` entries may have parted already."""
        counters, memory = set(map(_counter, entries.values())), set().union(*map(storages, entries.values()))
        by_counter: defaultdict[int, dict[int, list[_Place]]] = defaultdict(lambda: defaultdict(list))
        by_view: defaultdict[Hashable, list[_Place]] = defaultdict(list)
        holders: defaultdict[Hashable, dict[int, weakref.ref[Module]]] = defaultdict(dict)
        for place in _places(modules):
            if is_related := (counter := _counter(place.tensor)) in counters or not counter:
                by_counter[counter][id(place.tensor)].append(place)
            if (is_related or type(place.tensor) in PLAIN_CLASSES) and memory & storages(place.tensor):
                by_view[counter, view := starts(place.tensor)].append(place)
                holders[view][id(place.module)] = weakref.ref(place.module)
        for key, entry in entries.items():
            counter, view = _counter(entry), starts(entry)
            link = self._links.setdefault(key, _Link(_memory(entry), [], set(holders[view]), {}))
            link.takers.update(it for it in holders[view].items() if it[0] not in link.sharers)
            # A tensor that was made in inference mode has no counter to share.
            found = by_view[counter, view] or by_view[0, view]
            # Views of one flat buffer may all have one counter. A hook may show another view of a tensor.
            if not found and counter and len(by_counter[counter]) == 1:
                (only,) = by_counter[counter].values()
                found = [it for it in only if renewed or _shares(it.tensor, entry)]
            link.origins.extend(
                self._origin(it, entry) for it in found if it.tensor is not entry or it.table == "_buffers"
            )

    def _origin(self, place: _Place, entry: torch.Tensor) -> _Origin:
        module, table, name, tensor = place
        reference = self._modules[id(module)] = weakref.ref(module)
        counter, attributes = _counter(tensor), None
        if table == "_buffers" or is_wrapper(tensor):
            self._held.setdefault(module, {})[name] = tensor
        elif not counter and not vars(tensor):
            attributes = vars(tensor)
        return _Origin(reference, table, name, counter, attributes, tensor is entry)

    def let_go(self) -> None:
        """Hold no tensor that its module has replaced."""
        held = {id(it) for tensors in self._held.values() for it in tensors.values()}
        places = [it for it in _places(list(self._held)) if id(it.tensor) in held]
        self._held.clear()
        for module, _, name, tensor in places:
            self._held.setdefault(module, {})[name] = tensor

    def parted(self, entries: dict[str, torch.Tensor], filled: Collection[str] | None) -> str | None:
        """The first key that matters whose origins all have other memory now, unless a module took theirs."""
        if not self._modules:
            return None
        self._links = {
            key: it
            for key, it in self._links.items()
            if key in entries and it.memory == _memory(entries[key])
        }
        if renewed := {key: it for key, it in entries.items() if key not in self._links}:
            modules = [one for known in self._modules.values() if (one := known()) is not None]
            self.link(renewed, modules, renewed=True)
        shards, is_source = shards_by_module(), filled is None
        # A target's parameters may be all that changes, so with `keep_vars` its buffers are passed over.
        followed = set(map(id, entries.values())) if is_source else set()
        homes = [(module, name) for known, name in self._homes if (module := known()) is not None]
        in_place = bool(homes) and all(
            name in it._parameters and id(it._parameters[name]) in followed for it, name in homes
        )
        matter = entries if filled is None else {*filled, *map(stem, filled)}
        for key, entry in entries.items():
            if key not in matter:
                continue
            link = self._links[key]
            found = (origin.tensor(shards, self._held, followed, in_place) for origin in link.origins)
            now = [it for it in found if it is not None]
            if not now or any(_shares(it, entry) for it in now) or link.is_taken(entry):
                continue
            if not (is_source and any(_equal(it, entry) for it in now)):
                return key
        return None


#: By state dict, so that the new Publisher or Subscriber that follows a refusal is refused too.
_watches: Any = WeakIdKeyDictionary()


def watch(state: object) -> None:
    """Note where a state dict's tensors come from, while they still share that memory."""
    is_state_dict = isinstance(state, dict) and hasattr(state, "_metadata")
    if is_state_dict and state not in _watches and _counters_word() is not None:
        _watches[state] = _Watch(_entries(state))


def watch_as(state: Mapping[str, Any], twin: Mapping[str, Any]) -> None:
    """Let a dict with the same memory take the place of `state`, before that memory's users are counted."""
    if state in _watches:
        _watches[state].let_go()
        _watches[twin] = _watches[state]


def refuse_parted(state: object, *, filled: Collection[str] | None = None) -> None:
    """Refuse a target if one of its `filled` keys has parted. Without those, it is a source.

    A source may pass while its values are still the module's, since both meanings then agree.
    """
    if not hasattr(state, "_metadata") or not isinstance(state, dict) or state not in _watches:
        return
    watched, entries = _watches[state], _entries(state)
    if watched.parted(entries, filled) is None:
        return
    # The module may be garbage, or have handed the memory to another.
    gc.collect()
    watched.link(entries, live_modules())
    if (key := watched.parted(entries, filled)) is not None:
        harm = "has other values than the module" if filled is None else "would be filled without the module"
        raise InvalidArgument(
            f"tensor {key!r}: its module has given it other memory since state_dict() was called, as "
            f"offloading and to() do, so the state dict {harm}; if you mean the dict's own tensors, pass "
            "dict(state), and if you mean those that the module has at each call, pass the module itself"
        )


def _entries(state: Any) -> dict[str, torch.Tensor]:
    return {key: it for key, it in state.items() if isinstance(it, torch.Tensor)}


def _places(modules: Iterable[Module]) -> Iterator[_Place]:
    shards = shards_by_module()
    for module, table in itertools.product(modules, ("_parameters", "_buffers")):
        for name, own in list(vars(module)[table].items()):
            if isinstance(tensor := shards.get(id(module), {}).get(name, own), torch.Tensor):
                yield _Place(module, table, name, tensor)


def _memory(tensor: torch.Tensor) -> set[weakref.ref[torch.UntypedStorage]]:
    return set(map(weakref.ref, storages(tensor)))


def _shares(one: torch.Tensor, other: torch.Tensor) -> bool:
    return not storages(one).isdisjoint(storages(other))


def _equal(own: torch.Tensor, entry: torch.Tensor) -> bool:
    """Whether the entry has the bits that a copy of the module's tensor would give it."""
    ours, theirs = list(backing(own)), list(backing(entry))
    if [it.shape for it in ours] != [it.shape for it in theirs] or not all(map(_has_memory, ours + theirs)):
        return False
    return all(torch.equal(_bits(a.detach().to(b)), _bits(b)) for a, b in zip(ours, theirs, strict=True))


def _has_memory(tensor: torch.Tensor) -> bool:
    return not tensor.is_meta and (not tensor.numel() or any(it.nbytes() for it in storages(tensor)))


def _bits(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().resolve_conj().resolve_neg().unsqueeze(-1).view(torch.uint8)


def _counter(tensor: torch.Tensor) -> int:
    """The address of its version counter, or 0 in inference mode. Raising a count would upset autograd."""
    return _head(tensor)[_counters_word() or 0]


@functools.cache
def _counters_word() -> int | None:
    """The layout is private, so it is learnt from tensors of our own."""
    with torch.inference_mode(False):
        tensor = torch.empty(1, device="cpu")
        tensors = tensor, tensor.detach(), tensor.data
    words = enumerate(zip(*map(_head, tensors), strict=True))
    return next((at for at, (own, detached, data) in words if at > 1 and own == detached != data), None)


def _head(tensor: torch.Tensor) -> list[int]:
    with torch._C.DisableTorchFunctionSubclass():
        return list((ctypes.c_size_t * HEAD_WORDS).from_address(tensor._cdata))
