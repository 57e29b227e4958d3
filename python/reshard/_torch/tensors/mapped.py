"""A source whose published tensors are boxes of a few others, by a plan that is made once."""

from __future__ import annotations

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, TypeAlias

import torch

from reshard import InvalidArgument

from .boxes import Cut, views
from .state import Entry, LastScan, Local, Part, PlainScanner, Scan

#: For each name, the keys of the tensors that this rank has its elements in, and where.
Plan: TypeAlias = Mapping[str, Sequence[tuple[str, Cut]]]


class Mapped(Mapping[str, list[Part]]):
    """A state dict of `Part`s. A publisher never makes them, and only sees whether `tensors` have moved."""

    def __init__(self, tensors: dict[str, torch.Tensor], plan: Plan) -> None:
        self.tensors, self.plan = tensors, plan

    def __getitem__(self, name: str) -> list[Part]:
        return [
            Part(view, box.offset, cut.shape)
            for key, cut in self.plan[name]
            for box, view in zip(cut.boxes, views(self.tensors[key].detach(), cut), strict=True)
        ]

    def __iter__(self) -> Iterator[str]:
        return iter(self.plan)

    def __len__(self) -> int:
        return len(self.plan)


class OwnNames(PlainScanner):
    """The `Scanner` of a publisher or subscriber that keeps a state dict's own names."""

    def __init__(self, publishes: bool) -> None:
        super().__init__()
        self._publishes = publishes

    def __call__(self, state_dict: Mapping[str, Any], module: torch.nn.Module | None) -> Scan:
        if not isinstance(state_dict, Mapped):
            return super().__call__(state_dict, module)
        if not self._publishes:
            raise InvalidArgument(
                "this source can only be published, since some of its tensors may be copies; load a version "
                "through the framework's own import"
            )
        return _MappedScan(state_dict, self._last)


class _MappedScan(Scan):
    def __init__(self, source: Mapped, last: LastScan) -> None:
        super().__init__(source.tensors, last=last)
        self._plan = source.plan

    def entries(self) -> dict[str, Entry]:
        own = super().entries()
        return {
            name: self.entry(name, [Local(own[key].locals[0].position, cut) for key, cut in places])
            for name, places in self._plan.items()
        }
