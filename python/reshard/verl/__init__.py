"""A checkpoint engine named "reshard" for verl 0.10, which imports this package through an entry point.

    actor_rollout_ref.rollout.checkpoint_engine.backend=reshard

verl does so in every process, before its plugins for other hardware are loaded. Its checkpoint engines
take seconds to import and settle the hardware, so ours is registered only once verl has imported them itself.
"""

from __future__ import annotations

import importlib
import importlib.machinery
import sys
from collections.abc import Sequence
from types import ModuleType

_ENGINES = "verl.checkpoint_engine"


class _Loader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        importlib.import_module("reshard.verl.engine")


class _Finder:
    """Has verl's checkpoint engines loaded by `_Loader`."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path) if name == _ENGINES else None
        if spec is not None and spec.origin is not None:
            spec.loader = _Loader(name, spec.origin)
        return spec


if _ENGINES in sys.modules:
    importlib.import_module("reshard.verl.engine")
else:
    sys.meta_path.insert(0, _Finder())
