"""Errors, sorted by what the caller should do next."""

from collections.abc import Sequence

from . import _native


class Error(Exception):
    """The base of everything that reshard raises.

    Attributes:
        code: A stable name for the cause, or else for the class. Match this, and never the text.

    Most errors have their class's code, such as "not_found". These causes have their own, and later releases
    may add more:

        invalid_shards: This rank's shards were refused before it joined its group.
        tensors_changed: A `Publisher`'s tensors, or an adapter's config, have changed on some rank.
        diverged: Some rank of a `Publisher` has a NaN, or a weight that has become infinite.
        launch_replaced: This trainer doesn't have the model's claim.
        forgotten_request: The catalog can't tell whether it made this change.
        not_archived: The archive has skipped the version, or the version was never due.
        version_left: No store gives the staged version, and its pin or the latest has moved on. Stage again.
        version_lost: The version was lost between its commit and its saving.
        over_quota: The version would take its models over their quota.
        io_error: The system reported an I/O error.
        node_waiting: A node waits for its disk, an operator or other nodes.
        older_catalog: The catalog is older than one that this process has seen.
        no_common_protocol, unknown_message, unsupported_feature_level: The releases are too far apart.
        malformed_message: A message or a record is damaged.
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
