"""The tensors that a checkpoint has as one, such as its `qkv`. TRL would convert each of them alone."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch


def in_groups(
    tensors: Iterable[tuple[str, torch.Tensor]], conversions: Sequence[Any]
) -> Iterator[dict[str, torch.Tensor]]:
    """Each tensor comes with all that one of transformers' `conversions` has cut from the same."""
    joins = [it.reverse_transform() for it in reversed(conversions) if len(it.target_patterns) > 1]
    waiting: dict[str, dict[str, torch.Tensor]] = {}
    for key, tensor in tensors:
        for join in joins:
            name, pattern = join.rename_source_key(key)
            if pattern is not None:
                # The walk may free a tensor once the next is asked for.
                waiting.setdefault(name, {})[key] = tensor.clone()
                if len(waiting[name]) == len(join.source_patterns):
                    yield waiting.pop(name)
                break
        else:
            yield {key: tensor}
    yield from waiting.values()


def for_a_part(conversion: Any) -> Any:
    """A conversion whose reverse treats a few of a model's tensors as it would among all of them."""
    return _Unguarded(conversion) if hasattr(conversion, "_active") else conversion


class _Unguarded:
    """A `GroupWeightRename` renames the others only once it has seen its first name, which a model has."""

    def __init__(self, conversion: Any) -> None:
        self._conversion = conversion

    def reverse_transform(self) -> Any:
        reverse = self._conversion.reverse_transform()
        reverse._active = True
        return reverse
