"""Checks of arguments' types and ranges, so that a wrong one is a `reshard.Error` like any other."""

import math
import numbers
import operator
import reprlib
import time
from typing import Any, TypedDict

from . import _native
from ._errors import InvalidArgument

# Default timeouts, in seconds.
ASK_TIMEOUT = 30.0  # For one answer from the catalog. It outlasts an election.
TRANSFER_TIMEOUT = 600.0  # For moving a model, or for other ranks to catch up.

# A number, a pin or "step:N", `(n,)` for the first one newer than n, `(pin, n)` for the pin once it names
# another than n, or None for the latest.
Selector = int | str | tuple[int] | tuple[str, int] | None


def show(value: object) -> str:
    """A short form of any value. Python refuses to print some, such as very long integers."""
    try:
        return reprlib.repr(value)
    except ValueError:
        return f"this {type(value).__name__}"


def refuse(what: str, expected: str, value: object) -> InvalidArgument:
    return InvalidArgument(f"{what} must be {expected}, not {show(value)}")


def flag(what: str, value: object) -> bool:
    try:
        return bool(value)
    except (TypeError, ValueError, RuntimeError):
        raise refuse(what, "True or False", value) from None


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
    if not isinstance(timeout, numbers.Real) or not timeout >= 0:  # type: ignore[operator]
        raise refuse("timeout", "a number of seconds from 0", timeout)
    try:
        return float(timeout)
    except OverflowError:
        return math.inf


def selector(version: object, after: object = None, changed_from: object = None) -> Selector:
    if changed_from is not None:
        if not isinstance(version, str) or after is not None:
            raise InvalidArgument("changed_from= follows a pin, so give the pin's name, and no after=")
        _native.check_pin(pin := text("a pin's name", version))
        return pin, natural("changed_from", changed_from)
    if after is not None:
        if version is not None:
            raise InvalidArgument("give a version or after=, not both")
        return (natural("after", after),)
    return None if version is None else named("version", version)


def named(what: str, version: object) -> int | str:
    """A name that no version can have, such as "3", must not pass for a pin that isn't there."""
    if not isinstance(version, str):
        return natural(what, version)
    _native.check_version_name(text("a pin's name", version))
    return version


def assumed(version: object) -> int | str | None:
    return None if version is None else named("assume", version)


def read_timeout(timeout: object, which: Selector) -> float:
    """Only the wait for a newer version, or for a pin to move, may go on for ever."""
    return seconds(timeout, math.inf if isinstance(which, tuple) else TRANSFER_TIMEOUT)


class Choice(TypedDict):
    """The arguments with which a read names its version."""

    version: int | str | None
    after: int | str | None
    changed_from: int | str | None


class Deadline:
    """One timeout, shared by the steps of a call."""

    def __init__(self, timeout: object, default: float) -> None:
        self._end = time.monotonic() + seconds(timeout, default)

    def left(self) -> float:
        # Rounded, since a timeout's message shows it.
        return round(max(0.0, self._end - time.monotonic()), 3)
