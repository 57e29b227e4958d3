"""Refuses diverged weights before they are quantised, since a format may turn them into numbers."""

from __future__ import annotations

from collections.abc import Iterable

import torch

from reshard import InvalidArgument

#: The bits of f32's infinity. Those of a NaN's magnitude are larger.
_INFINITY = 0x7F800000


class Screen:
    """It looks only at the blocks' maxima, and waits for each device once."""

    def __init__(self) -> None:
        self._tiles: dict[torch.device, tuple[list[str], list[torch.Tensor]]] = {}

    def add(self, names: Iterable[str], maxima: torch.Tensor) -> None:
        """`maxima` has the bits of f32 magnitudes, with a first axis for the names."""
        all_names, largest = self._tiles.setdefault(maxima.device, ([], []))
        all_names.extend(names)
        largest.append(maxima.flatten(1).amax(1))

    def check(self) -> None:
        """No format can hold an infinity, so any is refused."""
        for names, largest in self._tiles.values():
            worst, at = (int(it) for it in torch.cat(largest).cpu().max(0))
            if worst >= _INFINITY:
                fault = "a NaN" if worst > _INFINITY else "an infinite weight"
                raise InvalidArgument(
                    f"tensor {names[at]!r} has {fault} before it is quantised, so this step isn't published "
                    "and readers keep the last version; go back to sound weights",
                    code="diverged",
                )
