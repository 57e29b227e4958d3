"""Weight sync for modules and state dicts. Boxes, ranks and run names come from the DTensors.

reshard.torch.Publisher(store, "policy", model).publish(step=step)   # on every trainer rank
reshard.torch.Subscriber(store, "policy", model).fetch()             # on every inference rank
"""

from typing import TYPE_CHECKING

from reshard._torch.hf.keys import KeyMismatch
from reshard._torch.streams.weights import iter_weights
from reshard._torch.tensors.state import Part, parts

from ._publisher import Publisher
from ._subscriber import StagedWeights, Subscriber

if TYPE_CHECKING:
    from ._checkpoint import CheckpointReader, CheckpointWriter
else:

    def __getattr__(name: str) -> type:
        """Import torch.distributed.checkpoint only for those who use it."""
        if name in ("CheckpointReader", "CheckpointWriter"):
            from . import _checkpoint

            return getattr(_checkpoint, name)
        raise AttributeError(f"module 'reshard.torch' has no attribute {name!r}")


__all__ = [
    "CheckpointReader",
    "CheckpointWriter",
    "KeyMismatch",
    "Part",
    "Publisher",
    "StagedWeights",
    "Subscriber",
    "iter_weights",
    "parts",
]
