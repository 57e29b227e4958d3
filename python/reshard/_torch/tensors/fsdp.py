"""FSDP2's parameters, which are a rank's shards at rest, and gathered copies around a forward pass.

A fetch must fill the shards, and then do what FSDP2's load hooks do. FSDP2's own way to show the shards is
to free the copies, which would pull them from under a forward pass on another thread.
"""

from __future__ import annotations

import copy
import weakref
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple, TypeAlias

import torch
from torch.distributed._composable_state import _module_state_mapping
from torch.distributed.fsdp._fully_shard._fsdp_state import FSDPState
from torch.distributed.tensor import DTensor
from torch.nn import Module

from reshard import InvalidArgument

from .modules import FSDP2_CODE, HOOK_TABLES, origin
from .state import Part
from .values import storages

#: Where FSDP2 keeps a parameter's copies, once it has made them: gathered over all ranks, or over some.
GATHERED = ("_unsharded_param", "_sharded_post_forward_param")
#: By a module's `id`, and then by the names of its own parameters.
Shards: TypeAlias = dict[int, dict[str, Any]]


class _Gathered(NamedTuple):
    parameter: weakref.ref[Any]
    form: object


#: The memory of the copies that have been seen. A dict may keep one that FSDP2 has since forgotten.
_gathered: weakref.WeakKeyDictionary[torch.UntypedStorage, _Gathered] = weakref.WeakKeyDictionary()


def at_rest(root: Module) -> Module:
    """A clone of the module that has the shards, and none of FSDP2's hooks. The module is left alone."""
    return _clone(root, shards) if (shards := shards_by_module()) else root


def shards_by_module() -> Shards:
    shards: Shards = {}
    for _, parameter in _parameters():
        for module, name in _places(parameter):
            shards.setdefault(id(module), {})[name] = _shard(parameter, module._parameters.get(name))
    return shards


def with_shards(state: Mapping[str, Any]) -> Mapping[str, Any]:
    """The dict with shards in place of gathered copies, such as `named_parameters` gives after a pass."""
    for _, parameter in _parameters():
        for whole in (getattr(parameter, it, None) for it in GATHERED):
            for storage in () if whole is None else storages(whole) - storages(parameter.sharded_param):
                _gathered[storage] = _Gathered(weakref.ref(parameter), _form(whole))
    shards = {}
    for key, value in state.items() if _gathered else ():
        for tensor in _tensors_of(value):
            for of, form in filter(None, map(_gathered.get, storages(tensor))):
                if (parameter := of()) is None:
                    continue
                shards[key] = parameter.sharded_param
                if tensor is not value or _form(tensor) != form:
                    raise InvalidArgument(
                        f"tensor {key!r} is part of a copy that FSDP2 has gathered and will drop, so filling "
                        "it would change no model; cut it from the module's state_dict() instead"
                    )
    if not shards:
        return state
    changed = copy.copy(state) if isinstance(state, dict) else dict(state)
    changed.update(shards)
    return changed


def notice_writes(written: Iterable[torch.Tensor]) -> None:
    """Have FSDP2 drop its gathered copies of these shards, and gather from their present memory."""
    parameters = list(_parameters())
    memory = set().union(*map(storages, written)) if parameters else set()
    with torch.no_grad():
        for group, parameter in parameters:
            module, name = next(_places(parameter))
            if not memory.isdisjoint(storages(_shard(parameter, module._parameters.get(name)))):
                group._to_sharded()
                parameter.reset_sharded_param()


def _parameters() -> Iterator[tuple[Any, Any]]:
    """All that FSDP2 manages in this process, with their groups. A dict doesn't say whose tensors it has."""
    modules = (reference() for reference in _module_state_mapping.keyrefs())
    states = {id(state): state for it in modules if it is not None and (state := _module_state_mapping[it]())}
    for state in states.values():
        if isinstance(state, FSDPState):
            # Older releases of torch have one group at most.
            groups = getattr(state, "_fsdp_param_groups", None)
            for group in filter(None, [state._fsdp_param_group] if groups is None else groups):
                yield from ((group, parameter) for parameter in group.fsdp_params)


def _places(parameter: Any) -> Iterator[tuple[Module, str]]:
    where = parameter._module_info
    yield where.module, where.param_name
    yield from zip(where.shared_modules, where.shared_param_names, strict=True)


def _shard(parameter: Any, registered: torch.Tensor | None) -> torch.Tensor:
    """The caller may have replaced the shard since FSDP2 last looked. A gathered copy has another mesh."""
    known: DTensor = parameter.sharded_param
    is_shard = isinstance(registered, DTensor) and registered._spec.mesh == known._spec.mesh
    return registered if is_shard and registered is not None else known


def _clone(live: Module, shards: Mapping[int, Mapping[str, Any]]) -> Module:
    children = {name: it if it is None else _clone(it, shards) for name, it in live._modules.items()}
    own = shards.get(id(live))
    if own is None and all(it is live._modules[name] for name, it in children.items()):
        return live
    clone = object.__new__(type(live))
    vars(clone).update(vars(live), _modules=children)
    if own is not None:
        vars(clone)["_parameters"] = {name: own.get(name, it) for name, it in live._parameters.items()}
        for table in HOOK_TABLES:
            hooks = list(vars(live)[table].items())
            vars(clone)[table] = OrderedDict(it for it in hooks if not origin(it[1]).startswith(FSDP2_CODE))
    return clone


def _form(tensor: Any) -> object:
    return tensor.shape, tensor.stride()


def _tensors_of(value: object) -> list[torch.Tensor]:
    """A scan refuses the values that this leaves out."""
    given = value if isinstance(value, list | tuple) else [value]
    inside = (it.tensor if isinstance(it, Part) else it for it in given)
    return [it for it in inside if isinstance(it, torch.Tensor)]
