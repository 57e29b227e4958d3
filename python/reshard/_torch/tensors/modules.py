"""Which modules run code of their own when they are saved or loaded."""

from __future__ import annotations

import functools
import gc
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torch.nn import Module

from reshard import InvalidArgument

#: A module that replaces one of these decides for itself what is saved or loaded.
LOAD_METHODS = frozenset({"load_state_dict", "_load_from_state_dict"})
SAVE_METHODS = frozenset({"state_dict", "_save_to_state_dict"})
METHODS = LOAD_METHODS | SAVE_METHODS | {"get_extra_state", "set_extra_state"}
HOOK_TABLES = (
    "_state_dict_hooks",
    "_state_dict_pre_hooks",
    "_load_state_dict_pre_hooks",
    "_load_state_dict_post_hooks",
)
FSDP2_CODE = "torch.distributed.fsdp._fully_shard."
#: The hooks and methods from here change no values. They reshard, rename, or take formats from before 1.0.
TRANSPARENT_CODE = ("torch.nn.modules.", FSDP2_CODE, "torch.distributed.algorithms._checkpoint.")
#: FSDP1's hooks gather and scatter, but take no keys that its state dict doesn't show.
FSDP_CODE = "torch.distributed.fsdp."
#: A model has few classes of module, however many modules it has.
CACHED_CLASSES = 1024


def plain_state_dict(root: Module) -> Mapping[str, Any] | None:
    """The module's state dict, if `load_state_dict` would do nothing but copy into its tensors.

    It runs on every call, so one walk both checks the modules and gathers their tensors.
    """
    state: dict[str, torch.Tensor] = {}
    hooked: list[Module] = []
    if not _gather(root, "", state, hooked):
        return None
    if not all(origin(hook).startswith(TRANSPARENT_CODE) for module in hooked for hook in _hooks(module)):
        return None
    if not hooked:
        return state
    with torch.no_grad():
        return root.state_dict(keep_vars=True)


def _gather(module: Module, prefix: str, state: dict[str, torch.Tensor], hooked: list[Module]) -> bool:
    """Add a tree's tensors, and its modules that have hooks. It returns False at a replaced method."""
    own = module.__dict__
    if _replaced_methods(type(module)) or not own.keys().isdisjoint(METHODS):
        return False
    if (
        own["_state_dict_hooks"]
        or own["_state_dict_pre_hooks"]
        or own["_load_state_dict_pre_hooks"]
        or own["_load_state_dict_post_hooks"]
    ):
        hooked.append(module)
    for name, parameter in own["_parameters"].items():
        if parameter is not None:
            state[prefix + name] = parameter
    for name, buffer in own["_buffers"].items():
        if buffer is not None and name not in own["_non_persistent_buffers_set"]:
            state[prefix + name] = buffer
    for name, child in own["_modules"].items():
        if child is not None and not _gather(child, f"{prefix}{name}.", state, hooked):
            return False
    return True


def state_dict_of(module: Module) -> Mapping[str, Any]:
    with torch.no_grad():
        is_replaced = getattr(module.state_dict, "__func__", None) is not Module.state_dict
        if is_replaced or any(map(_may_change_entries, module.modules())):
            return _with_stand_ins(module, module.state_dict())
        # Detaching a DTensor costs more than all the rest of a scan.
        return module.state_dict(keep_vars=True)


def _with_stand_ins(module: Module, state: dict[str, Any]) -> dict[str, Any]:
    """Put back the parameters that DeepSpeed has emptied, since detaching drops the marks that show it."""
    empty = {key for key, it in state.items() if type(it) is torch.Tensor and not it.numel()}
    for key, parameter in module.named_parameters(remove_duplicate=False) if empty else ():
        if key in empty and hasattr(parameter, "ds_id"):
            state[key] = parameter
    return state


def persistent_buffers(root: Module) -> dict[str, torch.Tensor]:
    return {
        name: buffer
        for path, module in root.named_modules()
        for name, buffer in module.named_buffers(path, recurse=False)
        if name.rpartition(".")[2] not in module._non_persistent_buffers_set
    }


def _may_change_entries(module: Module) -> bool:
    """Such code must not get the live tensors. FSDP1 casts a state dict's buffers by setting their `data`."""
    if not SAVE_METHODS.isdisjoint({*_replaced_methods(type(module)), *vars(module)}):
        return True
    return not all(origin(it).startswith(TRANSPARENT_CODE) for it in module._state_dict_hooks.values())


def may_take_other_keys(module: Module) -> bool:
    """Whether loading may consume keys that the module's state dict doesn't show."""
    if not LOAD_METHODS.isdisjoint({*_replaced_methods(type(module)), *vars(module)}):
        return True
    sources = map(origin, module._load_state_dict_pre_hooks.values())
    return not all(it.startswith((*TRANSPARENT_CODE, FSDP_CODE)) for it in sources)


def refuse_unheard_modules(tensors: Iterable[object]) -> None:
    """Refuse a dict that has a parameter of a module with loading code of its own, which wouldn't run.

    Only the collector knows such a module, and it hides those that `gc.freeze` has seen.
    """
    if not (given := {id(it) for it in tensors if isinstance(it, torch.nn.Parameter)}):
        return
    if _unheard(given) is None:
        return
    # The module may be garbage that the collector hasn't come to.
    gc.collect()
    if parameter := _unheard(given):
        raise InvalidArgument(
            f"the target has {parameter}, whose loading code doesn't run for a dict; pass the module, "
            "or give the parameters' detach() if that code isn't needed"
        )


def _unheard(given: set[int]) -> str | None:
    for module in (it for it in gc.get_objects() if issubclass(type(it), Module) and _has_loading_code(it)):
        if name := next((name for name, it in module.named_parameters() if id(it) in given), None):
            return f"{name!r} of a {type(module).__name__}"
    return None


def _has_loading_code(module: Module) -> bool:
    """torch's own takes old formats, and shards. Another thread may still be making the module."""
    own = vars(module)
    if "_modules" not in own:
        return False
    hooks = [
        *own.get("_load_state_dict_pre_hooks", {}).values(),
        *own.get("_load_state_dict_post_hooks", {}).values(),
    ]
    methods = [own.get(it) or getattr(type(module), it) for it in LOAD_METHODS]
    return not all(origin(it).startswith("torch.") for it in (*hooks, *methods))


def _find_replaced(kind: type) -> frozenset[str]:
    replaced = frozenset(it for it in METHODS if not origin(getattr(kind, it)).startswith(TRANSPARENT_CODE))
    # A scripted module keeps its tensors in C++.
    return replaced | {"state_dict"} if issubclass(kind, torch.jit.ScriptModule) else replaced


_replaced_methods: Callable[[type], frozenset[str]] = functools.lru_cache(CACHED_CLASSES)(_find_replaced)


def _hooks(module: Module) -> list[Callable[..., Any]]:
    return [hook for table in HOOK_TABLES for hook in vars(module)[table].values()]


def origin(function: Any) -> str:
    """The Python module whose code runs. `__module__` would not do, since decorators copy it."""
    if isinstance(function, torch.nn.modules.module._WrappedHook):
        function = function.hook
    name: str = getattr(function, "__globals__", {}).get("__name__", "")
    # A lazy module's hook gives its parameters their shapes.
    return "" if name == torch.nn.modules.lazy.__name__ else name
