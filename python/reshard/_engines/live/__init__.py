"""Patching an engine's weights where it computes. See `journal/live-weights.md`."""

from .backoff import Backoff
from .code import LoadCode
from .follower import LiveFollower
from .learning import learn
from .map import Diverged, Map

__all__ = ["Backoff", "Diverged", "LiveFollower", "LoadCode", "Map", "learn"]
