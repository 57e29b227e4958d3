"""Keeps what `state_dict()` returned on its module's memory, which offloading or `to()` replaces."""

from __future__ import annotations

import gc
import itertools
import operator
import weakref
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any, NamedTuple

import torch
from torch.nn import Module

from reshard import InvalidArgument

from . import _fsdp1
from ._fsdp import at_rest
from ._modules import plain_state_dict
from ._values import backing, storages


class _Link(NamedTuple):
    """Where an entry's memory is, and for each module that has it, the name of its tensor there.

    The name is None if the entry is another view of that memory, as a hook may make.
    """

    place: Hashable
    names: dict[int, str | None]


class Following:
    """The modules that a state dict may have come from, and which of their tensors its entries are."""

    def __init__(self, modules: Iterable[Module] = ()) -> None:
        self._modules = [weakref.ref(it) for it in modules]
        self._links: dict[str, _Link] = {}
        #: The dict's copies as they were last seen, and as they were last published.
        self._seen: list[Hashable] = []
        self._published: list[Hashable] = []

    def follow(self, state: Any) -> None:
        """Replace each entry whose module has given that tensor other memory since the last call."""
        if self._modules and isinstance(state, dict) and self._follow(state) is not None:
            # A module that disagrees may be garbage.
            gc.collect()
            if (key := self._follow(state)) is not None:
                raise InvalidArgument(
                    f"tensor {key!r}: the state dict no longer shares it with its module, and it is unclear "
                    "what has taken its place; pass the module itself, or dict(state) to mean the dict alone"
                )

    def refuse_old_copies(self, state: Any) -> None:
        """A state dict with copies of the weights is good for one publish, unless its caller renews them."""
        is_copy = isinstance(state, dict) and _fsdp1.is_state_dict(state)
        if not (is_copy or self._modules):
            return
        tensors = {key: it for key, it in state.items() if isinstance(it, torch.Tensor)}
        copies = {key: it for key, it in tensors.items() if is_copy or not self._links[key].names}
        self._seen = [(_place(it), it.is_inference() or it._version) for it in copies.values()]
        if copies and self._seen == self._published and (is_copy or self._saves_copies(tensors.values())):
            raise InvalidArgument(
                f"tensor {next(iter(copies))!r}: the state dict has a copy that doesn't follow its module, "
                "and was published already; pass the module itself, or dict(state) to publish it again"
            )

    def note_publish(self) -> None:
        self._published = self._seen

    def _saves_copies(self, tensors: Iterable[torch.Tensor]) -> bool:
        """Whether a module's own code for saving has kept a trained parameter out of the dict."""
        memory = set().union(*map(storages, tensors))
        return any(
            plain_state_dict(module) is None
            and any(it.requires_grad and memory.isdisjoint(storages(it)) for it in module.parameters())
            for module in self._alive().values()
        )

    def _alive(self) -> dict[int, Module]:
        return {at: at_rest(it) for at, module in enumerate(self._modules) if (it := module()) is not None}

    def _follow(self, state: dict[str, Any]) -> str | None:
        """Return the first key that can't be followed, if any."""
        owners = {at: _Tensors(module) for at, module in self._alive().items()}
        for key, value in list(state.items()):
            if not isinstance(value, torch.Tensor):
                continue
            place, link = _place(value), self._links.get(key)
            if link is None or link.place != place:
                names = {at: it.name_of(key, place) for at, it in owners.items() if it.shares(value)}
                self._links[key] = _Link(place, names)
                continue
            now = [owners[at].now(name, value) for at, name in link.names.items() if at in owners]
            places = {None if it is None else _place(it) for it in now}
            if None in places or len(places) > 1:
                return key
            if now and now[0] is not None and place not in places:
                state[key] = now[0].detach()
                self._links[key] = link._replace(place=_place(state[key]))
        return None


class _Tensors:
    """A module's parameters and buffers, as they are during one call."""

    def __init__(self, module: Module) -> None:
        self._named: dict[str, torch.Tensor] = dict(
            itertools.chain(
                module.named_parameters(remove_duplicate=False), module.named_buffers(remove_duplicate=False)
            )
        )
        self._memory: set[torch.UntypedStorage] | None = None
        self._names: dict[Hashable, list[str]] = defaultdict(list)

    def shares(self, tensor: torch.Tensor) -> bool:
        if self._memory is None:
            self._memory = set().union(*map(storages, self._named.values()))
        return not self._memory.isdisjoint(storages(tensor))

    def name_of(self, key: str, place: Hashable) -> str | None:
        """Of tied names, it is the one that ends most like the key."""
        if not self._names:
            for name, tensor in self._named.items():
                self._names[_place(tensor)].append(name)
        ending = str(key).split(".")[::-1]
        return max(
            self._names[place],
            key=lambda name: list(map(operator.eq, name.split(".")[::-1], ending)),
            default=None,
        )

    def now(self, name: str | None, entry: torch.Tensor) -> torch.Tensor | None:
        """What an entry stands for. One that has no name here is good for as long as its memory is used."""
        if name in self._named:
            return self._named[name]
        return entry if self.shares(entry) else None


def _place(tensor: torch.Tensor) -> Hashable:
    """Equal for the same view of the same memory. It keeps no memory alive, and no later memory equals it."""
    return tuple(
        (weakref.ref(storage), it.storage_offset(), it.shape, it.stride(), it.dtype)
        for it in backing(tensor)
        for storage in storages(it)
    )
