"""Patching an engine's weights where it computes. See `journal/live-weights.md`."""

from .caches import Caches
from .code import LoadCode
from .follower import LiveFollower
from .learning import learn, may_learn
from .map import Diverged, Map

__all__ = ["Caches", "Diverged", "LiveFollower", "LoadCode", "Map", "learn", "may_learn"]
