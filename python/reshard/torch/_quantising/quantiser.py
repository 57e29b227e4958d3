"""What a `Publisher` does for `quantize`."""

from __future__ import annotations

from collections.abc import Callable, Mapping

import torch

from reshard import InvalidArgument

from .._state import Entry, Scan
from .._team import Team
from .buffers import Buffers, Extended
from .scheme import Scheme
from .weights import Totals, weights_of


class Quantiser:
    """It turns each scan of the source into one of the quantised model."""

    def __init__(self, model: str, scheme: Scheme, totals: Totals, team: Team) -> None:
        self._model, self._scheme, self._totals, self._team = model, scheme, totals, team
        self._is_collective = bool(totals.straddled) and team.size > 1
        self._buffers: Buffers | None = None

    def bound(
        self, scan: Scan, entries: Mapping[str, Entry], dtypes: dict[str, torch.dtype | None]
    ) -> tuple[Scan, dict[str, Entry]]:
        """What to publish in place of these. It updates `dtypes`, since nothing quantised is cast again."""
        names, own = weights_of(self._scheme, scan, entries, self._totals.held_back)
        if changed := own.straddled.items() - self._totals.straddled.items():
            raise InvalidArgument(
                f"tensor {min(changed)[0]!r} is cut otherwise than when the Publisher was made; make a new "
                "one on every rank",
                code="tensors_changed",
            )
        chosen = {name: entries[name] for name in names}
        if self._buffers is None or not self._buffers.fits(scan, chosen, dtypes):
            group = self._team.group if self._is_collective else None
            self._buffers = Buffers(self._scheme, self._totals, group, scan, chosen, dtypes)
        dtypes.update({name + ending: None for name in names for ending in ("", self._scheme.suffix)})
        extended = self._buffers.extended(scan)
        return extended, self._buffers.replaced(extended, entries)

    def extended(self, scan: Scan) -> Scan:
        """What `bound` would give, if the scan has found the same tensors as it was last given."""
        assert self._buffers is not None
        return self._buffers.extended(scan)

    def quantised(self, look: Callable[[], Scan], label: str, timeout: float | None) -> Scan:
        """Take an extended scan, and bring its quantised tensors up to date.

        The ranks vote before their all-reduce. Otherwise one that has failed would leave the others in it,
        and one that is a step behind would give them the maxima of other weights.
        """
        begun: list[tuple[Scan, Callable[[], None]]] = []

        def begin() -> str:
            scan = look()
            assert self._buffers is not None and isinstance(scan, Extended)
            begun.append((scan, self._buffers.begin(scan)))
            return label

        if not self._is_collective:
            begin()
        elif len(labels := set(self._team.call(f"publish() of {self._model!r}", timeout).agree(begin))) > 1:
            raise InvalidArgument(
                f"ranks that quantise together must be at one step, but gave {' and '.join(sorted(labels))}"
            )
        scan, finish = begun.pop()
        finish()
        return scan
