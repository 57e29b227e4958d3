"""The module that a `state_dict()` came from, whose load hooks must run when the dict has been filled."""

from __future__ import annotations

import gc
import itertools
import weakref
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

import torch
from torch.nn import Module

from ._fsdp import at_rest
from ._loading import load_into
from ._modules import has_load_code, state_dict_of
from ._offloading import named
from ._state import Scan
from ._values import backing, storages


class Owner:
    """A state dict has no reference to its module, so that is sought among all objects, and remembered."""

    def __init__(self) -> None:
        self._known: Callable[[], Module | None] = _nothing

    def find(self, state: Mapping[str, Any], tensors: Iterable[torch.Tensor]) -> None:
        """Look for the module that has the submodules which the dict lists, and some of its memory."""
        paths = list(getattr(state, "_metadata", None) or ())
        if not paths:
            self._known = _nothing
            return
        # The first path is the module's own, which is the `prefix` that `state_dict` was given.
        inner = {path.removeprefix(paths[0]).removeprefix(".") for path in paths}
        children, memory = {it for it in inner if it and "." not in it}, set().union(*map(storages, tensors))

        def fits(module: Module) -> bool:
            # A module that another thread is making has no attributes yet.
            own = {name for name, it in vars(module).get("_modules", {"": 0}).items() if it is not None}
            if own != children or {path for path, _ in module.named_modules(remove_duplicate=False)} != inner:
                return False
            held = itertools.chain(at_rest(module).parameters(), module.buffers())
            return any(not memory.isdisjoint(storages(it)) for it in held)

        known = self._known()
        found = known if known is not None and fits(known) else next(filter(fits, _all_modules()), None)
        self._known = _nothing if found is None else weakref.ref(found)

    def with_load_code(self) -> Module | None:
        module = self._known()
        return module if module is not None and has_load_code(module) else None


def reload(module: Module, written: Scan, filled: Collection[str]) -> None:
    """Give a module its new values through `load_state_dict`, so that its own code sees them.

    It gets only what was filled, since that code may convert each value that it is given. The dict's keys may
    have been renamed, so a tensor also counts as filled by its memory.
    """
    memory = set().union(*(_starts(it) for name, it in named(written) if name in filled))
    shown = state_dict_of(module)
    state: Any = OrderedDict()
    with torch.no_grad():
        # A hook may change what it is given, or keep it.
        for key, value in shown.items():
            if key in filled or (isinstance(value, torch.Tensor) and not memory.isdisjoint(_starts(value))):
                state[key] = _copy(value)
    if hasattr(shown, "_metadata"):
        state._metadata = shown._metadata
    load_into(module, state, strict=len(state) == len(shown))


def _starts(tensor: torch.Tensor) -> set[tuple[object, object]]:
    """Where its memory begins. Parameters may be views of one flat buffer, of which only some were filled."""
    return {(storage, it.storage_offset()) for it in backing(tensor) for storage in storages(it)}


def _nothing() -> None:
    return None


def _copy(value: Any) -> Any:
    if type(value) in (torch.Tensor, torch.nn.Parameter):
        return value.detach().to("cpu", copy=True)
    return value.detach().clone() if isinstance(value, torch.Tensor) else value


def _all_modules() -> list[Module]:
    """The steps are lazy, so that listing, sifting and dropping all objects is one call, under the GIL.

    Another thread could otherwise run, and fail on a tuple that it is building and the list refers to.
    """
    objects: list[Any] = []
    listing = map(objects.extend, map(gc.get_objects, [None]))
    sifting = itertools.compress(objects, map(Module.__subclasscheck__, map(type, objects)))
    dropping = map(list.clear, [objects])
    return [it for it in list(itertools.chain(listing, sifting, dropping)) if it is not None]
