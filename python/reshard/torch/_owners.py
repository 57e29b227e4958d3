"""The module that a `state_dict()` came from, whose load hooks must run when the dict has been filled."""

from __future__ import annotations

import gc
import itertools
import weakref
from collections import OrderedDict
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.nn import Module

from reshard import InvalidArgument

from ._census import live_modules
from ._fsdp import at_rest
from ._loading import load_into
from ._modules import has_load_code, only_contains, plain_state_dict, state_dict_of
from ._names import PARALLEL_CHILD, WRAPPED_CHILDREN, guesses
from ._offloading import named
from ._state import Scan
from ._values import Start, starts, storages


class Owner:
    """A state dict has no reference to its module, so that is sought among all objects, and remembered."""

    def __init__(self) -> None:
        #: The module, its equals, and what they wrap. Any of them may go before the dict does.
        self._known: list[weakref.ref[Module]] = []
        #: Their children, which tell a new container from a module that has only borrowed the dict.
        self._children: list[weakref.ref[Module]] = []

    def find(
        self, state: Mapping[str, Any], tensors: Iterable[torch.Tensor], is_gone: bool = False
    ) -> list[Module]:
        """Look for the module that has the submodules which the dict lists, and some of its memory.

        If the dict's own module `is_gone`, only those with its children can be rivals for its place.
        """
        paths = list(getattr(state, "_metadata", None) or ())
        if not paths:
            self._known = []
            return []
        # The first path is the module's own, which is the `prefix` that `state_dict` was given.
        trees = _with_and_without_wrappers(_below(paths[0], paths))
        views = set().union(*map(starts, tensors))
        memory = {storage for storage, _ in views}

        def among(modules: list[Module]) -> Iterator[Module]:
            return (it for tree in trees for it in _having(tree, memory, modules))

        def search() -> list[Module]:
            found = list(among(self._alive())) or list(among(live_modules()))
            return _closest(found, views)

        if _are_rivals(closest := search()):
            # One of them may be garbage.
            closest.clear()
            gc.collect()
            if _are_rivals(closest := search()) and is_gone:
                closest = list(filter(self._is_heir, closest))
            if _are_rivals(closest):
                raise InvalidArgument(
                    "the state dict could be that of several modules, which share its tensors and have code "
                    "for loading; pass the module itself, or dict(state) to run no such code"
                )
        # A wrapper that is newer than `gc.freeze()` is found without the module inside it.
        inside = {id(it): it for module in closest for it in among(list(module.modules()))}
        self._known = [weakref.ref(it) for it in inside.values()]
        self._children = [weakref.ref(child) for it in inside.values() for child in it.children()]
        return list(inside.values())

    def with_load_code(self, state: Mapping[str, Any], tensors: Iterable[torch.Tensor]) -> Module | None:
        """The module, unless filling its state dict is all that loading would do."""
        modules = self._alive()
        # Its children may live on in a new container, and equals may have come to differ.
        if (self._known and not modules) or (len(modules) > 1 and _are_rivals(modules)):
            is_gone = not modules
            modules.clear()
            modules = self.find(state, tensors, is_gone)
        return next(filter(_needs_loading, modules[:1]), None)

    def _is_heir(self, module: Module) -> bool:
        children = set(map(id, module.children()))
        return bool(children) and children <= {id(reference()) for reference in self._children}

    def _alive(self) -> list[Module]:
        return [module for reference in self._known if (module := reference()) is not None]


def _needs_loading(module: Module) -> bool:
    return has_load_code(module) or plain_state_dict(at_rest(module)) is None


def _closest(modules: list[Module], views: set[Start]) -> list[Module]:
    """Those that have most of the memory. Models may share their frozen layers, or lie in one flat buffer."""
    memory = {storage for storage, _ in views}
    owned = (set().union(*map(starts, _tensors(module))) for module in modules)
    shares = [(len(memory & {storage for storage, _ in own}), len(views & own)) for own in owned]
    return [module for module, share in zip(modules, shares, strict=True) if share == max(shares)]


def _are_rivals(modules: list[Module]) -> bool:
    """Whether it matters which of them is loaded. A wrapper or a twin is no rival of its own module."""
    inside = [{id(it) for it in module.modules()} - {id(module)} for module in modules]
    known = set(map(id, modules))
    innermost = {_loaded(it) for it, own in zip(modules, inside, strict=True) if known.isdisjoint(own)}
    return len(innermost) > 1 and any(map(_needs_loading, modules))


def _loaded(module: Module) -> Hashable:
    """Equal for modules whose loading does the same, such as a `Sequential` and a slice of all of it."""
    if only_contains(module):
        return tuple((name, id(child)) for name, child in module._modules.items())
    return id(module._buffers)


def _below(root: str, paths: Iterable[str]) -> set[str]:
    return {path.removeprefix(root).removeprefix(".") for path in paths}


def _children(tree: set[str]) -> set[str]:
    return {path for path in tree if path and "." not in path}


def _with_and_without_wrappers(tree: set[str]) -> list[set[str]]:
    """A module's paths, and then those of each module that it only wraps."""
    match list(_children(tree)):
        case [child] if child in WRAPPED_CHILDREN or child == PARALLEL_CHILD:
            return [tree, *_with_and_without_wrappers(_below(child, tree))]
    return [tree]


def _having(tree: set[str], memory: set[torch.UntypedStorage], modules: list[Module]) -> Iterator[Module]:
    children = _children(tree)
    for module in modules:
        # A traced module has no such table.
        own = {name for name, it in vars(module).get("_modules", {"": 0}).items() if it is not None}
        if own != children or {path for path, _ in module.named_modules(remove_duplicate=False)} != tree:
            continue
        if any(not memory.isdisjoint(storages(it)) for it in _tensors(module)):
            yield module


def _tensors(module: Module) -> Iterator[torch.Tensor]:
    return itertools.chain(at_rest(module).parameters(), module.buffers())


def reload(module: Module, target: Mapping[str, Any], written: Scan, filled: Collection[str]) -> None:
    """Give a module its new values through `load_state_dict`, so that its own code sees them.

    It gets only what was filled, since that code may convert each value that it is given. The dict's keys may
    have been renamed, so a tensor also counts as filled by its memory.
    """
    memory = set().union(*(starts(it) for name, it in named(written) if name in filled))
    shown, own = state_dict_of(module), set().union(*map(storages, _tensors(module)))
    given, has_code = _by_modules_keys(target, filled), has_load_code(module)
    state: Any = OrderedDict()
    with torch.no_grad():
        # A hook may change what it is given, or keep it.
        for key, value in shown.items():
            if key in given and isinstance(value, torch.Tensor) and own.isdisjoint(storages(value)):
                # The module shows a copy, so only the target's copy has the new values.
                state[key] = _copy(given[key])
            elif has_code and (
                key in filled or (isinstance(value, torch.Tensor) and not memory.isdisjoint(starts(value)))
            ):
                state[key] = _copy(value)
    if hasattr(shown, "_metadata"):
        state._metadata = shown._metadata
    if has_code or state:
        load_into(module, state, strict=has_code and len(state) == len(shown))


def _by_modules_keys(target: Mapping[str, Any], filled: Collection[str]) -> dict[str, torch.Tensor]:
    """The filled tensors, without the dict's `prefix`, and with and without the names of wrappers."""
    root = next(iter(getattr(target, "_metadata", None) or ()), "")
    tensors = {
        key.removeprefix(root).removeprefix("."): it
        for key, it in target.items()
        if key in filled and isinstance(it, torch.Tensor)
    }
    return {name: tensors[key] for spelling in guesses(tensors)[::-1] for key, name in spelling.items()}


def _copy(value: Any) -> Any:
    if type(value) in (torch.Tensor, torch.nn.Parameter):
        return value.detach().to("cpu", copy=True)
    return value.detach().clone() if isinstance(value, torch.Tensor) else value
