"""A torch.distributed.checkpoint back end. One checkpoint is one version of a model."""

from .reader import CheckpointReader
from .writer import CheckpointWriter

__all__ = ["CheckpointReader", "CheckpointWriter"]
