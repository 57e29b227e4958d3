"""Publishing under a checkpoint's names for a caller who knows only the module's."""

from __future__ import annotations

from typing import Any

import torch

from reshard._torch.hf.naming import WITHOUT_CONFIG, saved_otherwise
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.modules import persistent_buffers

from ._sources import module_of


def with_checkpoints_names(source: Any, store_as: Any) -> dict[str, Any]:
    """The publisher's keywords for those names, if they differ. `store_as` still gets the module's."""
    module = module_of(source)
    if module is None:
        return {}
    if not (keys := saved_otherwise(module)) and module is source:
        return {}
    # A `ModuleSource` has the wrappers in its names, and a module that is published itself doesn't.
    given = [] if module is source else [*dict(module.named_parameters()), *persistent_buffers(module)]
    wrapped = {bare: name for name, bare in _names.unwrapped(given, module).items()}

    def dtype_of(name: str) -> Any:
        chosen = {store_as(wrapped.get(key, key)) for key in keys.get(name, [name])}
        # Parts that are saved as one tensor need one dtype, and this one rounds none of them.
        return chosen.pop() if len(chosen) == 1 else torch.float32

    options = {"store_as": dtype_of if callable(store_as) else store_as}
    return {**options, "names": WITHOUT_CONFIG} if keys else options
