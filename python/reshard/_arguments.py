"""Checks of arguments' types and ranges, so that a wrong one is a `reshard.Error` like any other."""

import math
import numbers
import operator
import reprlib
import time
from typing import Any

from ._errors import InvalidArgument

# Default timeouts, in seconds.
ASK_TIMEOUT = 30.0  # For one answer from the catalog. It outlasts an election.
TRANSFER_TIMEOUT = 600.0  # For moving a model, or for other ranks to catch up.

# A number, a pin, `(n,)` for the first one newer than n, or None for the latest.
Selector = int | str | tuple[int] | None


def refuse(what: str, expected: str, value: object) -> InvalidArgument:
    return InvalidArgument(f"{what} must be {expected}, not {reprlib.repr(value)}")


def text(what: str, value: object) -> str:
    if not isinstance(value, str):
        raise refuse(what, "a string", value)
    try:
        value.encode()
    except UnicodeEncodeError:
        raise refuse(what, "valid Unicode", value) from None
    return value


def natural(what: str, value: Any, bits: int = 64) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        number = -1
    if isinstance(value, bool) or not 0 <= number < 1 << bits:
        raise refuse(what, f"an integer from 0 to 2**{bits} - 1", value)
    return number


def integer(what: str, value: Any) -> int:
    try:
        number = operator.index(value)
    except TypeError:
        number = None
    if number is None or isinstance(value, bool) or not -(1 << 63) <= number < 1 << 63:
        raise refuse(what, "an integer from -2**63 to 2**63 - 1", value)
    return number


def seconds(timeout: object, default: float) -> float:
    if timeout is None:
        return default
    if not isinstance(timeout, numbers.Real) or not float(timeout) >= 0:
        raise refuse("timeout", "a number of seconds from 0", timeout)
    return float(timeout)


def selector(version: object, after: object = None) -> Selector:
    if after is not None:
        if version is not None:
            raise InvalidArgument("give a version or after=, not both")
        return (natural("after", after),)
    if version is None:
        return None
    return text("a pin's name", version) if isinstance(version, str) else natural("version", version)


def read_timeout(timeout: object, after: object) -> float:
    """Only the wait for a newer version may go on for ever."""
    return seconds(timeout, TRANSFER_TIMEOUT if after is None else math.inf)


class Deadline:
    """One timeout, shared by the steps of a call."""

    def __init__(self, timeout: object, default: float) -> None:
        self._end = time.monotonic() + seconds(timeout, default)

    def left(self) -> float:
        # Rounded, since a timeout's message shows it.
        return round(max(0.0, self._end - time.monotonic()), 3)
