"""With `overlap_param_gather`, a step leaves each rank with only its own share of the new parameters."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import torch
from megatron.core import utils

from reshard import InvalidArgument


class Gathers:
    """Those of Megatron's DDP, which marks its parameters, so a model needn't be given with that wrapper."""

    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        marks = {getattr(it, utils.PARAM_READY_CALLBACK_ATTR, None) for it in tensors}
        self._groups = [it._bucket_group for it in marks if it is not None]

    def check_ended(self) -> None:
        """It starts none, since replicas that don't publish would never join it."""
        if any(_is_pending(group) for it in self._groups if (group := it()) is not None):
            raise InvalidArgument(
                "the model has overlap_param_gather, and some of its parameters are still the last step's; "
                "call start_param_sync(force_sync=True) on each chunk of every rank before you publish"
            )


def _is_pending(group: Any) -> bool:
    if group.param_gather_handle is not None:
        return True
    if group.param_gather_dispatched or group.num_optimizer_shards == 1:
        return False
    # Only a group that overlaps its gradients counts them, and so knows that it has had none yet.
    is_fresh = group.is_first_batch and not (group.per_param_grad_ready_counts or group.grad_reduce_finished)
    return not (is_fresh and group.ddp_config.overlap_grad_reduce)
