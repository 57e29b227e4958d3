"""Errors, sorted by what the caller should do next."""

from collections.abc import Sequence

from . import _native


class Error(Exception):
    """The base of everything that reshard raises.

    Attributes:
        code: A stable name for the cause, or else for the class. Match this, and never the text.
    """

    code: str = "error"

    def __init__(self, message: str = "", code: str | None = None) -> None:
        # A message may quote any argument, and a URL is easily given in the wrong place.
        super().__init__(_native.hide_credentials(message))
        if code is not None:
            self.code = code


class InvalidArgument(Error, ValueError):
    """The call is wrong, or its handle is closed. No array has changed: fix the call."""

    code = "invalid_argument"


class NotFound(Error, LookupError):
    """There is no such model, version, pin or tensor."""

    code = "not_found"


class Conflict(Error):
    """The writer group has ended or was fenced, or the number or name is taken."""

    code = "conflict"


class Unavailable(Error):
    """A node or a quorum can't be reached. Try again."""

    code = "unavailable"


class Timeout(Error, TimeoutError):
    """Time ran out. A commit's outcome may be unknown: wait again.

    Attributes:
        confirmed: From `Store.wait_applied`, the names of the readers that did confirm the version.
    """

    code = "timeout"
    confirmed: Sequence[str] = ()


class Denied(Error):
    """The credential is missing, wrong, revoked, too weak for this call or for other models."""

    code = "denied"


class Full(Error):
    """A memory or disk budget is used up. Free something, or raise the budget."""

    code = "full"


class Lost(Error):
    """The version was committed, but will never be saved. Its writer is still open: publish again."""

    code = "lost"


# Tracebacks show the public names.
for _kind in (Error, *Error.__subclasses__()):
    _kind.__module__ = "reshard"
