"""What a `Publisher` does for `quantize`."""

from __future__ import annotations

from collections.abc import Mapping

import torch

from reshard import InvalidArgument
from reshard._torch.ranks.team import Call
from reshard._torch.tensors.state import Entry, Scan

from .buffers import Buffers, Extended
from .scheme import Scheme
from .screen import Screen
from .weights import Totals, weights_of


class Quantiser:
    """It turns each scan of the source into one of the quantised model."""

    def __init__(self, scheme: Scheme, totals: Totals, *, screens: bool) -> None:
        self._screens = screens
        self._scheme, self._totals = scheme, totals
        self._buffers: Buffers | None = None

    def bound(
        self, scan: Scan, entries: Mapping[str, Entry], dtypes: dict[str, torch.dtype | None]
    ) -> tuple[Scan, dict[str, Entry]]:
        """What to publish in place of these. It updates `dtypes`, since nothing quantised is cast again."""
        names, own = weights_of(self._scheme, scan, entries, self._totals.held_back, self._totals.loader)
        if (changed := own.first_beyond(self._totals)) is not None:
            raise InvalidArgument(
                f"tensor {changed!r} is cut otherwise than when the Publisher was made; make a new "
                "one on every rank",
                code="tensors_changed",
            )
        chosen = {name: entries[name] for name in names}
        if self._buffers is None or not self._buffers.fits(scan, chosen, dtypes):
            self._buffers = Buffers(self._scheme, self._totals, scan, chosen, dtypes)
        dtypes.update({it: None for name in names for it in self._scheme.names_of(name)})
        extended = self._buffers.extended(scan)
        return extended, self._buffers.replaced(extended, entries)

    def extended(self, scan: Scan) -> Scan:
        """What `bound` would give, if the scan has found the same tensors as it was last given."""
        assert self._buffers is not None
        return self._buffers.extended(scan)

    def quantise(self, scan: Scan, call: Call) -> None:
        """Bring an extended scan's quantised tensors up to date."""
        assert self._buffers is not None and isinstance(scan, Extended)
        self._buffers.quantise(scan, call, Screen() if self._screens else None)
