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

#: Modules of verl's, each with the one of ours that extends it.
_EXTENSIONS = {
    "verl.checkpoint_engine": "reshard.verl.engine",
    "verl.utils.config": "reshard.verl._modes",
    "verl.workers.rollout.llm_server": "reshard.verl._rollouts",
}


class _Loader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        importlib.import_module(_EXTENSIONS[self.name])


class _Finder:
    """Has those modules loaded by `_Loader`."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path) if name in _EXTENSIONS else None
        if spec is not None and spec.origin is not None:
            spec.loader = _Loader(name, spec.origin)
        return spec


sys.meta_path.insert(0, _Finder())
for _name in _EXTENSIONS.keys() & sys.modules.keys():
    importlib.import_module(_EXTENSIONS[_name])
