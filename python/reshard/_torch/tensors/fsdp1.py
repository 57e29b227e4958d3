"""FSDP1, whose state dicts are copies, and may be empty on all ranks but one."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import Any

from torch.distributed.fsdp import FullyShardedDataParallel
from torch.nn import Module

from .names import key_prefix


@contextlib.contextmanager
def on_every_rank(root: Module) -> Iterator[None]:
    """Have `state_dict` show each rank what it must load, whatever `rank0_only` says."""
    with contextlib.ExitStack() as afterwards:
        for wrapper in _wrappers(root):
            if getattr(config := wrapper._state_dict_config, "rank0_only", False):
                afterwards.callback(setattr, wrapper, "_state_dict_config", config)
                wrapper._state_dict_config = replace(config, rank0_only=False)
        yield


def with_ties(root: Module, state: Mapping[str, Any]) -> Mapping[str, Any]:
    """The module's state dict, with one tensor for all the names of a parameter. FSDP1 copies each apart."""
    flats = [it._flat_param for it in _wrappers(root) if it._flat_param is not None]
    if not (shared := [tie for flat in flats for tie in flat._shared_param_infos]):
        return state
    prefixes: dict[Module, list[str]] = {}
    for path, module in root.named_modules(remove_duplicate=False):
        prefixes.setdefault(module, []).append(key_prefix(path))
    tied = dict(state)
    for tie in shared:
        places = ((tie.prim_module, tie.prim_param_name), (tie.module, tie.param_name))
        keys = [key for module, name in places for it in prefixes[module] if (key := it + name) in tied]
        tied.update({key: tied[keys[0]] for key in keys})
    return tied


def _wrappers(root: Module) -> list[Any]:
    return [it for it in root.modules() if isinstance(it, FullyShardedDataParallel)]
