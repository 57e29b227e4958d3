"""What a model keeps in f32 when the rest is in 16 bits. Rounding that makes another model."""

from __future__ import annotations

import re
from collections.abc import Iterable, Mapping

import torch

from reshard._torch.tensors.state import Entry, Scan

from .skeleton import skeleton_of

#: A router's biases lie close together, far from zero. These names tell them where no model can be asked.
ROUTERS_BIAS = r"e_score_correction(_bias)?$|expert_bias$"


def kept_in_f32(module: torch.nn.Module | None, dtype: torch.dtype) -> set[str]:
    """Patterns for those of a module's keys that `from_pretrained` loads as f32, given this dtype."""
    lists = ["_keep_in_fp32_modules_strict", *["_keep_in_fp32_modules"] * (dtype == torch.float16)]
    parts = module.modules() if module is not None else ()
    return {
        it.replace("*", ".*")
        for part in parts
        for name in lists
        for it in vars(part).get(name) or getattr(type(part), name, None) or ()
    }


class KeptInF32:
    """The tensors that a `store_as` leaves alone, if it is a plain dtype of 16 bits."""

    def __init__(self, store_as: object) -> None:
        self._dtype = store_as if isinstance(store_as, torch.dtype) and store_as.itemsize == 2 else None
        self._keys = any_of([ROUTERS_BIAS])
        #: What `names_in` gave on the rank that has the config.
        self.names: set[str] = set()

    def look_at(self, module: torch.nn.Module | None) -> None:
        if self._dtype is not None:
            self._keys = any_of([ROUTERS_BIAS, *kept_in_f32(module, self._dtype)])

    def names_in(self, config: str | None) -> list[str]:
        """For a source that has no module, those of the model with this config."""
        if self._dtype is None or config is None or (skeleton := skeleton_of(config)) is None:
            return []
        keys = any_of([ROUTERS_BIAS, *kept_in_f32(skeleton.model, self._dtype)])
        return [
            name for name, origins in skeleton.origins.items() if any(keys.search(it.key) for it in origins)
        ]

    def has(self, name: str, key: str) -> bool:
        """`key` is what the source calls the tensor that is published under this name."""
        return self._dtype is not None and (name in self.names or any(map(self._keys.search, (name, key))))


def rounded_in(scan: Scan, entries: Mapping[str, Entry]) -> set[str]:
    """The names that `store_as` would leave in f32, and that this target has cast with all the rest."""
    kept = {it: KeptInF32(it) for it in (torch.bfloat16, torch.float16)}
    for it in kept.values():
        it.look_at(scan.keyed_by)
    return {
        name
        for name, entry in entries.items()
        for at, _ in entry.locals[:1]
        if (rule := kept.get(scan.tensors[at].dtype)) and rule.has(name, scan.key(at))
    }


def any_of(patterns: Iterable[str]) -> re.Pattern[str]:
    return re.compile("|".join(sorted(patterns)))
