"""A model with adapters, in the one form that TRL's walk knows: a `PeftModel` that has only LoRA layers."""

from __future__ import annotations

from peft import PeftModel
from peft.tuners.lora import LoraLayer
from peft.utils.other import TrainableTokensWrapper
from torch.nn import Module

from reshard.torch._bare import Bare
from reshard.torch._lora import _inside_any_wrapper


class _View(PeftModel):
    """It has another model's members, under that one's names."""

    prefix = "lora_"


def with_only_lora(model: Module) -> Module:
    """A copy that shares the model's tensors. A module that an adapter replaces has its replacement."""
    bare = Bare(model, lambda it: None if isinstance(it, LoraLayer) else inside_any_wrapper(it)).module
    view = object.__new__(_View)
    vars(view).update(vars(bare))
    return view


def inside_any_wrapper(module: Module) -> str | None:
    is_of_tokens = isinstance(module, TrainableTokensWrapper)
    return "token_adapter.base_layer" if is_of_tokens else _inside_any_wrapper(module)
