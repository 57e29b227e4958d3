"""Errors, sorted by what the caller should do next."""

from collections.abc import Sequence

from . import _native


class Error(Exception):
    """The base of everything that reshard raises."""

    def __init__(self, *args: object) -> None:
        # A message may quote any argument, and a URL is easily given in the wrong place.
        super().__init__(*(_native.hide_credentials(it) if isinstance(it, str) else it for it in args))


class InvalidArgument(Error, ValueError):
    """The call is wrong, or its handle is closed. No array has changed: fix the call."""


class NotFound(Error, LookupError):
    """There is no such model, version, pin or tensor."""


class Conflict(Error):
    """The writer group has ended or was fenced, or the number or name is taken."""


class Unavailable(Error):
    """A node or a quorum can't be reached. Try again."""


class Timeout(Error, TimeoutError):
    """Time ran out. A commit's outcome may be unknown: wait again.

    Attributes:
        confirmed: From `Store.wait_applied`, the names of the readers that did confirm the version.
    """

    confirmed: Sequence[str] = ()


class Denied(Error):
    """The credential is missing, wrong, revoked, too weak for this call or for other models."""


class Full(Error):
    """A memory or disk budget is used up. Free something, or raise the budget."""


# Tracebacks show the public names.
for _kind in (Error, *Error.__subclasses__()):
    _kind.__module__ = "reshard"
