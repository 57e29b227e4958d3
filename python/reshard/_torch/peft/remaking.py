"""Asking PEFT what it makes of a config. Each kind of adapter has its own way from settings to layers."""

from __future__ import annotations

import copy
from collections.abc import Mapping
from typing import Any

import torch
from torch.nn import Linear, Module

from reshard import InvalidArgument
from reshard._torch.tensors.bare import with_tensors


def remade(config: Any, bases: Mapping[str, Module]) -> tuple[Module, set[str]]:
    """A new adapter on stand-ins for layers, and their keys. Some kinds need more than shapes."""
    from peft import PEFT_TYPE_TO_TUNER_MAPPING

    # Some kinds seed the trainer's generators.
    devices = [torch.cuda.current_device()] if torch.cuda.is_initialized() else []  # type: ignore[no-untyped-call]
    # Some kinds read their own tensors. Real ones can cost as much as a layer, so one of each sort must do.
    samples = {(key.rpartition(".")[2], repr(base)): key for key, base in bases.items()}
    for device, keys in ("meta", list(bases)), ("cpu", list(samples.values())):
        try:
            root = Module()
            with torch.device("meta"):
                for key in keys:
                    _place(root, key.split("."), _stand_in(bases[key]))
            with torch.random.fork_rng(devices), torch.device(device):
                kind = PEFT_TYPE_TO_TUNER_MAPPING[config.peft_type]
                return kind(root, copy.deepcopy(config), "default"), set(keys)
        except Exception as error:
            reason = repr(error)
    raise InvalidArgument(
        f"the config of a {config.peft_type} adapter can't be checked against its layers, since PEFT can't "
        f"make those without the model ({reason}); give trust_config=True if it hasn't been edited since "
        "they were made"
    )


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
