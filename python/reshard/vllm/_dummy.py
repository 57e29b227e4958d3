"""A dummy start fills every tensor with noise, including some that no checkpoint or version ever writes."""

from __future__ import annotations

import functools
from typing import Any

import torch
from vllm.config import get_current_vllm_config_or_none
from vllm.model_executor.layers.attention_layer_base import AttentionLayerBase
from vllm.model_executor.model_loader.dummy_loader import DummyModelLoader

from ._patch import names_reshard


@functools.cache
def extend_dummy_loader() -> None:
    """Have an engine with this back end keep the default scales of its KV cache, as a cold start does."""
    theirs = DummyModelLoader.load_weights

    @functools.wraps(theirs)
    def ours(loader: Any, model: torch.nn.Module, *arguments: Any, **keywords: Any) -> None:
        scales = _cache_scales(model) if names_reshard(get_current_vllm_config_or_none()) else []
        defaults = [it.clone() for it in scales]
        theirs(loader, model, *arguments, **keywords)
        for scale, default in zip(scales, defaults, strict=True):
            scale.copy_(default)

    DummyModelLoader.load_weights = ours


def _cache_scales(model: torch.nn.Module) -> list[torch.Tensor]:
    return [
        tensor.data
        for layer in model.modules()
        if isinstance(layer, AttentionLayerBase)
        for name, tensor in [*layer.named_parameters(recurse=False), *layer.named_buffers(recurse=False)]
        if name.endswith(("_scale", "_zero_point"))
    ]
