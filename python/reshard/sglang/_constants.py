"""Tensors that no checkpoint fills, such as Gemma's normaliser. A dummy start or a release loses them.

Only a load shows which those are. So all small tensors get their values back first, and it overwrites most.
"""

from __future__ import annotations

import weakref
from typing import Any

import torch

from reshard._engines.buffers import WEIGHT

#: `save` comes before this function.
DUMMY_START = "sglang.srt.model_loader.weight_utils.initialize_dummy_weights"
#: A tensor with several axes is saved up to this size, unless it is a layer's weight.
MAX_BYTES = 1 << 20
MAX_TABLE_BYTES = 1 << 24

_SAVED: weakref.WeakKeyDictionary[torch.nn.Module, dict[str, torch.Tensor]] = weakref.WeakKeyDictionary()


def save(model: torch.nn.Module, *_: Any, **__: Any) -> None:
    """For before the model's tensors are lost, unless they are already."""
    if model not in _SAVED:
        small: dict[str, torch.Tensor] = {
            name: it
            for name, it in (*model.named_parameters(), *model.named_buffers())
            if it.ndim < 2 or (it.nbytes <= MAX_BYTES and not WEIGHT.search(name) and "weight_" not in name)
        }
        small |= tables_of(model)
        _SAVED[model] = {
            name: it.detach().to("cpu", copy=True) for name, it in small.items() if not it.is_meta
        }


def tables_of(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    """Such as those of positions, which SGLang's model may have, and a checkpoint lack."""
    plain = ((path, it) for path, it in model.named_modules() if type(it) is torch.nn.Embedding)
    return {f"{path}.weight": it.weight for path, it in plain if it.weight.nbytes <= MAX_TABLE_BYTES}


def is_saved(model: torch.nn.Module, name: str) -> bool:
    return name in _SAVED.get(model, ())


def restore(model: torch.nn.Module) -> None:
    if saved := _SAVED.pop(model, None):
        for name, it in (*model.named_parameters(), *model.named_buffers()):
            if (own := saved.get(name)) is not None and (own.shape, own.dtype) == (it.shape, it.dtype):
                with torch.inference_mode(it.is_inference()):
                    it.data.copy_(own)
