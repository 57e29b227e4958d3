"""The bias of a classifier that vLLM has made of a language model, such as a reward model.

Its loader makes a new parameter for that in each load, after which vLLM refuses to reload the model. So the
model gets one here, and its loader never sees the tensor.
"""

from __future__ import annotations

from collections.abc import Collection
from typing import Any

import torch
from vllm.model_executor.model_loader.weight_utils import default_weight_loader

BIAS = "score.bias"


def takes_any_bias(model: torch.nn.Module) -> bool:
    return any(it.__qualname__.startswith("as_seq_cls_model.") for it in type(model).__mro__)


def fit_bias(model: Any, names: Collection[str], known: Collection[str]) -> None:
    """Zeros change no answer. They go again for a version without a bias, unless one is `known`."""
    if not takes_any_bias(model):
        return
    if BIAS not in names and BIAS not in known and vars(model.score).pop("_reshard_bias", None):
        model.score.bias = None
    elif BIAS in names and (score := model.score).bias is None:
        zeros = torch.zeros(
            score.output_size, dtype=score.params_dtype, device=next(model.parameters()).device
        )
        score.bias, score._reshard_bias = torch.nn.Parameter(zeros, requires_grad=False), "on trial"


def load_bias(model: Any, tensor: torch.Tensor) -> None:
    bias = model.score.bias
    getattr(bias, "weight_loader", default_weight_loader)(bias, tensor)
