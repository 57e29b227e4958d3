"""Names without the wrappers of torch.compile, DDP, FSDP1 and activation checkpointing."""

from __future__ import annotations

import functools
from collections.abc import Collection, Iterable
from typing import TypeAlias

import torch
from torch.nn.parallel import DataParallel, DistributedDataParallel

#: Children that their wrappers leave out of a state dict's keys, and put back on loading.
HIDDEN_CHILDREN = frozenset({"_checkpoint_wrapped_module", "_fsdp_wrapped_module"})
#: Children that only wrappers have.
WRAPPED_CHILDREN = HIDDEN_CHILDREN | {"_orig_mod"}
#: DDP's child. Other modules may have one of this name too.
PARALLEL_CHILD = "module"
#: More than the modules of any model on one rank. `merge_lora` asks for all their prefixes on every publish.
CACHED_PATHS = 1 << 16

#: For each name as it was given, the name to compare it by.
Spelling: TypeAlias = dict[str, str]


def unwrapped(names: Collection[str], module: torch.nn.Module | None) -> Spelling:
    """The names that `module` would give its tensors without its wrappers."""
    if module is None:
        return as_given(names)
    parallel = {
        _parts(path)
        for path, child in module.named_modules(remove_duplicate=False)
        if isinstance(child, DistributedDataParallel | DataParallel)
    }
    return _without(names, parallel)


def as_given(names: Collection[str]) -> Spelling:
    return {name: name for name in names}


def guesses(names: Collection[str]) -> list[Spelling]:
    """The names as they are, and then without what may be wrappers, for when no module can be asked."""
    leads_to_child: set[tuple[str, ...]] = set()
    leads_elsewhere: set[tuple[str, ...]] = set()
    for parts in map(_parts, names):
        for depth, part in enumerate(parts):
            is_child = part == PARALLEL_CHILD and depth < len(parts) - 1
            (leads_to_child if is_child else leads_elsewhere).add(parts[:depth])
    # DDP has nothing but its child, and is never put directly around itself.
    alone = leads_to_child - leads_elsewhere
    parallel = {path for path in alone if not (path and path[:-1] in alone)}
    return [as_given(names), _without(names, set()), _without(names, parallel)]


@functools.lru_cache(CACHED_PATHS)
def key_prefix(path: str) -> str:
    """What the state dict keys of the submodule at `path` start with."""
    return "".join(f"{part}." for part in path.split(".") if part and part not in HIDDEN_CHILDREN)


def state_key(name: str) -> str:
    """The state dict key of a tensor that `named_parameters` or `named_buffers` calls `name`."""
    return key_prefix(name).removesuffix(".")


def _parts(name: str) -> tuple[str, ...]:
    return tuple(part for part in name.split(".") if part not in WRAPPED_CHILDREN) if name else ()


def _without(names: Collection[str], parallel: Collection[tuple[str, ...]]) -> Spelling:
    """If two names would become one, all stay as they are."""

    def kept(parts: tuple[str, ...]) -> Iterable[str]:
        return (it for at, it in enumerate(parts) if not (it == PARALLEL_CHILD and parts[:at] in parallel))

    spelling = {name: ".".join(kept(_parts(name)) if parallel else _parts(name)) for name in names}
    return spelling if len(set(spelling.values())) == len(spelling) else as_given(names)
