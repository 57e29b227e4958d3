"""Keeping the parts that a version declares frozen out of a reload.

A reload prepares every layer for its kernel again, which would spoil one that has kept its prepared weights.
"""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Iterable, Iterator
from typing import Any

import torch

import reshard
from reshard._torch.tensors.frozen import declared, is_within


def modules_of(model: Any, info: reshard.Info) -> list[str]:
    """vLLM's names for the version's frozen parts, as far as this rank has weights in them."""
    if not (parts := declared(info)):
        return []
    mapper = getattr(model, "hf_to_vllm_mapper", None)
    renamed = list if mapper is None else mapper.apply_list
    modules = {path: it for path, it in model.named_modules(remove_duplicate=False) if _weights(it)}
    found = {it.removesuffix(".") for it in renamed([f"{it}." for it in parts])} & modules.keys()
    frozen = {weight for path in found for weight in _weights(modules[path])}
    names = renamed(list(info.tensors))
    # In a pipeline, a module around frozen parts may have trained ones that only other stages hold.
    around_both = _around(found) & _around(names)
    # A head that is tied to a frozen embedding is frozen too.
    found |= {path for path, it in modules.items() if _weights(it) <= frozen} - around_both
    paths = sorted(it for it in found if it.rpartition(".")[0] not in found)
    parameters = model.named_parameters(remove_duplicate=False)
    clashes = [name for name, it in parameters if it in frozen and not is_within(name, paths)]
    clashes += [name for name in names if is_within(name, paths)]
    if clashes:
        raise reshard.InvalidArgument(
            f"version {info.version} declares {parts} frozen, but not {clashes[0]!r}, whose layer shares "
            "weights with those in the engine"
        )
    return paths


def names_in(model: torch.nn.Module, paths: Collection[str]) -> frozenset[str]:
    return frozenset(name for it in paths for name in model.get_submodule(it).state_dict(prefix=f"{it}."))


def outside(model: torch.nn.Module, paths: Collection[str]) -> list[str]:
    """The parameters that are neither among these, nor in them."""
    return [name for name, _ in model.named_parameters() if not is_within(name, paths)]


def refuse_void(paths: Collection[str], void: Collection[str]) -> None:
    """`void` are the parameters that hold no weights."""
    if name := next((it for it in void if is_within(it, paths)), None):
        raise reshard.InvalidArgument(
            f"the version leaves {name!r} out as frozen, but the engine has no weights there, as after a "
            "dummy start or a sleep of level 2; load a checkpoint or a version that has the whole model first"
        )


@contextlib.contextmanager
def hidden(model: torch.nn.Module, paths: Collection[str]) -> Iterator[None]:
    """In the block, a walk over the model misses these modules. They are still their parents' attributes."""
    with contextlib.ExitStack() as stack:

        def swap(table: dict[str, Any], key: str, value: object) -> None:
            stack.callback(table.__setitem__, key, table[key])
            table[key] = value

        for path, _, name in (it.rpartition(".") for it in paths):
            if name not in vars(parent := model.get_submodule(path)):
                vars(parent)[name] = parent._modules[name]
                stack.callback(vars(parent).pop, name)
                swap(parent._modules, name, torch.nn.Module())
        # A direct reload goes by these records of the cold start.
        own, visible = vars(model), set(model.modules()) if paths else set()
        if paths and (recorded := own.get("_ckpt_modules")):
            kept = [(name, it) for name, it in dict(recorded).items() if it in visible]
            # It is a list in vLLM 0.35, and a mapping in 0.36.
            swap(own, "_ckpt_modules", type(recorded)(kept))
        if paths and (required := own.get("_required_params")):
            swap(own, "_required_params", {it for it in required if not is_within(it, paths)})
        yield


def _around(names: Iterable[str]) -> set[str]:
    """The modules that have any of these in them, up to the model itself."""
    return {".".join(parts[:end]) for parts in (it.split(".") for it in names) for end in range(len(parts))}


def _weights(module: torch.nn.Module) -> set[torch.Tensor]:
    return set(module.parameters())
