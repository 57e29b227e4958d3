"""A model as it would be without the wrappers and classes that training has added."""

from __future__ import annotations

import functools
from collections.abc import Callable, Collection
from typing import Any, TypeAlias

import torch
from torch.distributed.fsdp import FSDPModule
from torch.nn import Module
from torch.nn.parallel import DataParallel, DistributedDataParallel

from . import names as _names

#: Given a module, it gives the path of the descendant that stands in its place, if it is a wrapper.
Unwrap: TypeAlias = Callable[[Module], str | None]


def inside_torch_wrapper(module: Module) -> str | None:
    if isinstance(module, DistributedDataParallel | DataParallel):
        return _names.PARALLEL_CHILD
    return next((name for name in module._modules if name in _names.WRAPPED_CHILDREN), None)


def unwrapped(module: Module) -> Module:
    """The model inside the wrappers around its root."""
    inner = inside_torch_wrapper(module)
    return module if inner is None else unwrapped(module.get_submodule(inner))


class Bare:
    """A copy of a module tree that shares its tensors, so the live model is never changed.

    transformers needs it: it takes the class that FSDP2 makes for custom code, and converts nothing.
    `without` names attributes that the copy's root must not have.
    """

    def __init__(
        self, live: Module, unwrap: Unwrap = inside_torch_wrapper, without: Collection[str] = ()
    ) -> None:
        self._live, self._unwrap, self._without = live, unwrap, without
        #: For the start of each live module's keys, that of its copy's. A wrapper has no copy.
        self._prefixes: dict[str, str | None] = {}
        #: The wrappers that were left out, outermost first, by their paths in the live model.
        self.wrappers: dict[str, Module] = {}
        self._visit(live, "", "")

    @functools.cached_property
    def module(self) -> Module:
        """The copy. Most publishes need only the keys, so it is made on demand."""
        bare = self._copy(self._live)
        for name in self._without:
            vars(bare).pop(name, None)
        return bare

    def key(self, live_key: str) -> str | None:
        """What a key of the live model is called here. It is None for a wrapper's own tensors."""
        prefix = live_key
        while prefix not in self._prefixes:
            prefix = prefix[: prefix.rfind(".", 0, -1) + 1]
        bare = self._prefixes[prefix]
        return None if bare is None else bare + live_key.removeprefix(prefix)

    def _visit(self, live: Module, path: str, prefix: str) -> None:
        if (inner := self._unwrap(live)) is not None:
            self._prefixes[_names.key_prefix(path)], self.wrappers[path] = None, live
            self._visit(live.get_submodule(inner), f"{path}.{inner}", prefix)
            return
        self._prefixes[_names.key_prefix(path)] = prefix
        for name, child in live._modules.items():
            if child is not None:
                self._visit(child, f"{path}.{name}", f"{prefix}{name}.")

    def _copy(self, live: Module) -> Module:
        if (inner := self._unwrap(live)) is not None:
            return self._copy(live.get_submodule(inner))
        bare = _shallow_copy(live)
        for name, child in live._modules.items():
            if child is not None:
                bare._modules[name] = self._copy(child)
        return bare


def with_tensors(live: Module, path: str, tensor_of: Callable[[str], torch.Tensor | None]) -> Any:
    """A copy of the tree at `path`, whose tensors are what `tensor_of` gives for their keys.

    The modules that have no tensor in them, which are half of a LoRA layer's, are shared.
    """
    clone = _shallow_copy(live)
    for name, parameter in live._parameters.items():
        tensor = None if parameter is None else tensor_of(_names.key_prefix(path) + name)
        if tensor is not None:
            clone._parameters[name] = torch.nn.Parameter(tensor, requires_grad=False)
    for name in live._buffers:
        if (tensor := tensor_of(_names.key_prefix(path) + name)) is not None:
            clone._buffers[name] = tensor
    for name, child in live._modules.items():
        if child is not None and _has_tensors(child):
            clone._modules[name] = with_tensors(child, f"{path}.{name}", tensor_of)
    return clone


def _has_tensors(module: Module | None) -> bool:
    return module is not None and bool(
        module._parameters or module._buffers or any(map(_has_tensors, module._modules.values()))
    )


def _shallow_copy(live: Module) -> Module:
    own_class: Any = next(it for it in type(live).__mro__ if not issubclass(it, FSDPModule))
    clone: Module = object.__new__(own_class)
    # The hooks' ordered dicts are many, and stay shared, since nothing here changes them.
    vars(clone).update(
        {name: it.copy() if type(it) in (dict, list) else it for name, it in vars(live).items()}
    )
    vars(clone).update(_modules=dict(live._modules), _parameters=dict(live._parameters))
    return clone
