"""A model with adapters, in the one form that TRL's walk knows: a `PeftModel` that has only LoRA layers."""

from __future__ import annotations

from typing import Any

from peft import PeftModel
from peft.tuners.lora import LoraLayer
from peft.tuners.tuners_utils import BaseTunerLayer
from peft.utils.other import TrainableTokensWrapper
from torch.nn import Module

from reshard import InvalidArgument
from reshard._torch.peft.lora import _inside_any_wrapper
from reshard._torch.tensors.bare import Bare


class _View(PeftModel):
    """It has another model's members, under that one's names."""

    prefix = "lora_"


def with_only_lora(model: Module) -> Module:
    """A copy that shares the model's tensors. A module that an adapter replaces has its replacement."""
    bare = Bare(model, lambda it: None if isinstance(it, LoraLayer) else inside_any_wrapper(it)).module
    for layer in bare.modules():
        if isinstance(layer, LoraLayer):
            # TRL merges the active adapters, whatever their state.
            vars(layer)["_active_adapter"] = added_by(layer)
    view = object.__new__(_View)
    vars(view).update(vars(bare))
    return view


def added_by(layer: Any) -> list[str]:
    """The adapters that a layer's forward pass adds to its base."""
    return [] if layer.merged or layer.disable_adapters else list(layer.active_adapters)


def unmerge_disabled(model: Module, is_sharded: bool) -> None:
    """Do now what the forward pass after a sync would. Unmerging quantises again, and so rounds anew."""
    for layer in model.modules():
        if isinstance(layer, BaseTunerLayer) and layer.merged and layer.disable_adapters:
            if is_sharded:
                raise InvalidArgument(
                    "an adapter is both merged and disabled, and PEFT can't take it out of sharded weights; "
                    "call unmerge_adapter() before disabling it"
                )
            layer.unmerge()


def inside_any_wrapper(module: Module) -> str | None:
    is_of_tokens = isinstance(module, TrainableTokensWrapper)
    return "token_adapter.base_layer" if is_of_tokens else _inside_any_wrapper(module)
