"""Who has which version."""

import os
import secrets
import socket
from typing import Literal, NamedTuple

ReaderState = Literal["current", "behind", "pinned", "empty", "silent"]


class ReaderStatus(NamedTuple):
    """An open reader. The ranks of a group are one.

    Attributes:
        name: What its owner calls it. Names needn't be unique.
        host: Its node's host id, or that of a group's lowest rank.
        version: The version that all of its target holds, or None. For a silent reader, it is the last that
            was reported.
        state: "current" with the newest version, "pinned" with an older one that a pin names, "behind" with
            any other, "empty" with none, and "silent" if it didn't answer.
    """

    name: str
    host: str
    version: int | None
    state: ReaderState


def group_name() -> str:
    """A default for a group, whose ranks find each other by it. Containers may share a host name and PID."""
    return f"{socket.gethostname()}:{os.getpid()}:{secrets.token_hex(4)}"
