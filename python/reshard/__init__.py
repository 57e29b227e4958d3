"""Weight sync: publish a sharded model cut one way, and read it cut another.

    store = reshard.connect()
    store.writer("policy", [reshard.Shard("w", weights)]).publish().wait()
    store.reader("policy", [reshard.Shard("w", out, offset=(0, 128))]).fetch()

`reshard.torch` works out the shards from a module or a state dict.
"""

import atexit
import importlib
from types import ModuleType
from typing import TYPE_CHECKING

from . import _native
from ._diff import Diff, TensorDiff
from ._errors import Conflict, Denied, Error, Full, InvalidArgument, Lost, NotFound, Timeout, Unavailable
from ._fleet import ReaderStatus
from ._following import Follower, ReplicaStatus, ReplicaUpdate
from ._info import Info, TensorInfo
from ._reader import Held, LastRead, Reader, Staged
from ._shard import Shard
from ._store import Settings, Store, Traffic, connect
from ._threads import to_thread
from ._writer import Commit, Writer

__version__: str = _native.VERSION

__all__ = [
    "Commit",
    "Conflict",
    "Denied",
    "Diff",
    "Error",
    "Follower",
    "Full",
    "Held",
    "Info",
    "InvalidArgument",
    "LastRead",
    "Lost",
    "NotFound",
    "Reader",
    "ReaderStatus",
    "ReplicaStatus",
    "ReplicaUpdate",
    "Settings",
    "Shard",
    "Staged",
    "Store",
    "TensorDiff",
    "TensorInfo",
    "Timeout",
    "Traffic",
    "Unavailable",
    "Writer",
    "connect",
    "to_thread",
]

# Registered at import, so that it runs after any handler that the program registers later.
atexit.register(_native.shut_down)

if not TYPE_CHECKING:

    def __getattr__(name: str) -> ModuleType:
        """Import an adapter, and its framework with it, on first use."""
        if name in ("megatron", "torch"):
            return importlib.import_module(f"reshard.{name}")
        raise AttributeError(f"module 'reshard' has no attribute {name!r}")
