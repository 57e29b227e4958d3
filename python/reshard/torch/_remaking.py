"""Asking PEFT what it makes of a config. Each kind of adapter has its own way from settings to layers."""

from __future__ import annotations

import copy
import logging
from collections.abc import Mapping
from typing import Any

import torch
from torch.nn import Linear, Module

from ._bare import with_tensors


def remade(config: Any, bases: Mapping[str, Module]) -> Module | None:
    """A new adapter on stand-ins for these layers. It is None if its kind needs more than their shapes."""
    from peft import PEFT_TYPE_TO_TUNER_MAPPING

    # Some kinds seed the trainer's generators.
    devices = [torch.cuda.current_device()] if torch.cuda.is_initialized() else []  # type: ignore[no-untyped-call]
    try:
        with torch.random.fork_rng(devices):
            root = Module()
            for key, base in bases.items():
                with torch.device("meta"):
                    _place(root, key.split("."), _stand_in(base))
            tuner: Module = PEFT_TYPE_TO_TUNER_MAPPING[config.peft_type](
                root, copy.deepcopy(config), "default"
            )
            return tuner
    except Exception as error:
        message = "the config of the %s adapter can't be checked against its layers: %r"
        logging.getLogger("reshard").warning(message, config.peft_type, error)
        return None


def _place(parent: Module, path: list[str], layer: Module) -> None:
    for name in path[:-1]:
        if name not in parent._modules:
            parent.add_module(name, Module())
        parent = parent.get_submodule(name)
    parent.add_module(path[-1], layer)


def _stand_in(base: Module) -> Module:
    if isinstance(base, Linear):
        # Its weight may be quantised, or a part of FSDP1's flat parameter.
        return Linear(base.in_features, base.out_features, base.bias is not None)
    blanks = {
        key: torch.empty(it.shape, dtype=it.dtype)
        for key, it in (*base.named_parameters(), *base.named_buffers())
    }
    clone: Module = with_tensors(base, "", blanks.__getitem__)
    return clone
