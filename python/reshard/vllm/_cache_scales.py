"""The scales of the KV cache, which no version writes. A dummy start, a deep sleep and a reset lose them."""

from __future__ import annotations

import functools
from collections.abc import Callable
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
        restore = saved(model) if names_reshard(get_current_vllm_config_or_none()) else saved()
        theirs(loader, model, *arguments, **keywords)
        restore()

    DummyModelLoader.load_weights = ours


def saved(*models: torch.nn.Module) -> Callable[[], None]:
    """Return the call that gives the scales of these models their present values again."""
    copies = [(it, it.to("cpu", copy=True)) for model in models for it in _cache_scales(model)]

    @torch.inference_mode()
    def restore() -> None:
        for scale, copy in copies:
            scale.copy_(copy)

    return restore


def _cache_scales(model: torch.nn.Module) -> list[torch.Tensor]:
    return [
        tensor.data
        for layer in model.modules()
        if isinstance(layer, AttentionLayerBase)
        for name, tensor in [*layer.named_parameters(recurse=False), *layer.named_buffers(recurse=False)]
        if name.endswith(("_scale", "_zero_point"))
    ]
