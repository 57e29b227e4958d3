"""A write to a device with no check before it, for a rank that has no vote to give."""

from __future__ import annotations

from typing import TypeAlias

from reshard import Reader, Staged, _native


class OnePass:
    """The device adds the steps and sums once. If that sum is wrong, it takes them back and pulls."""

    may_fail = True

    def __init__(self, reader: Reader, staged: Staged, timeout: float | None) -> None:
        self._reader, self._staged, self._timeout, self._before = reader, staged, timeout, reader.version

    @property
    def wrote(self) -> bool:
        return self._reader.version != self._before

    def write(self, _timeout: float) -> None:
        self._staged.apply(self._timeout)


Checked: TypeAlias = _native.Checked | OnePass
