"""All the modules of this process. A state dict has no reference to its own, so that is sought among them."""

from __future__ import annotations

import gc
import itertools
from typing import Any

from torch.nn import Module

from reshard import _native

TABLES = ("_parameters", "_buffers", "_modules")


def live_modules() -> list[Module]:
    return list(filter(_has_tables, _all_modules() + _frozen_modules()))


def _has_tables(module: Module) -> bool:
    """One that another thread is making has none yet. Another may use their names for something else."""
    return all(hasattr(vars(module).get(it), "items") for it in TABLES)


def _all_modules() -> list[Module]:
    """The steps are lazy, so that listing, sifting and dropping all objects is one call, under the GIL.

    Another thread could otherwise run, and fail on a tuple that it is building and the list refers to.
    """
    objects: list[Any] = []
    listing = map(objects.extend, map(gc.get_objects, [None]))
    sifting = itertools.compress(objects, map(Module.__subclasscheck__, map(type, objects)))
    dropping = map(list.clear, [objects])
    return [it for it in list(itertools.chain(listing, sifting, dropping)) if it is not None]


def _frozen_modules() -> list[Module]:
    """Those that `gc.freeze()` has hidden. If it has hidden any, it has hidden their base class too."""
    if not gc.get_freeze_count():
        return []
    classes: list[type] = [Module]
    for known in classes:
        classes += type.__subclasses__(known)
    if (frozen := _native.instances_beside(Module, classes)) is None:
        # Slower collections are the lesser harm than hooks that don't run.
        gc.unfreeze()
        return _all_modules()
    return frozen
