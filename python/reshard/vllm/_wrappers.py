"""`--enable-lora` wraps layers after the cold start, which changes the names of their parameters."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

import torch
from vllm.lora.layers import BaseLayerWithLoRA


@contextlib.contextmanager
def unwrapped(model: torch.nn.Module) -> Iterator[None]:
    """In the block a loader finds the model as a cold start does."""
    wrappers = [
        (parent._modules, name, it)
        for parent in model.modules()
        for name, it in parent._modules.items()
        if isinstance(it, BaseLayerWithLoRA)
    ]
    for table, name, it in wrappers:
        table[name] = it._modules["base_layer"]
    try:
        yield
    finally:
        for table, name, it in wrappers:
            table[name] = it
