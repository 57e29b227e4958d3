"""A model without plain shards, as TRL gathers it: its LoRA is merged in, and 4-bit weights are dequantised.

TRL's walk meets a tied weight once, whichever of its layers has an adapter, and passes over a LoRA's bias.
"""

from __future__ import annotations

import copy
import re
from collections.abc import Iterator
from typing import Any

import torch
from accelerate.utils import is_peft_model
from torch.distributed.tensor import DTensor
from torch.nn import Module

from reshard.torch import _names
from reshard.torch._bare import Bare, _shallow_copy
from reshard.torch._pretrained import config_files, model_within, ties

#: What follows a layer's path in the key of a weight that an adapter adds to or replaces.
ADAPTED = re.compile(r"\.(base_layer|modules_to_save)\.")


class Gathered:
    """The model of one of TRL's `VLLMGeneration`s. Every rank walks its tensors."""

    def __init__(self, generation: Any) -> None:
        self._generation, model = generation, generation.model
        self._plain: Any = Bare(model_within(model), without=["_hf_peft_config_loaded"]).module
        #: If an adapter has undone the model's ties, the path of each tied key's layer.
        self._untied: dict[str, str] = {}
        #: By a bias's key, the layer whose LoRA adds to it.
        self._biased: dict[str, Any] = {}
        # Under FSDP1, TRL merges nothing, and engines refuse the adapter's tensors.
        if is_peft_model(model) and generation._dist.fsdp_version != 1:
            self._survey(model)

    def files(self, dtype: torch.dtype) -> dict[str, bytes | str]:
        plain: Any = _shallow_copy(self._plain)
        if getattr(plain, "is_loaded_in_4bit", False):
            plain.config = copy.copy(plain.config)
            del plain.config.quantization_config
        return config_files(plain, dtype, self._untied)

    def tensors(self) -> Iterator[tuple[str, torch.Tensor]]:
        """By the checkpoint's names."""
        generation = copy.copy(self._generation)
        generation._iter_model_params = self._by_the_models_names
        yield from generation._iter_named_params()

    def _survey(self, model: Module) -> None:
        from reshard.torch._lora import _inside_any_wrapper

        # This refuses the other kinds of adapter, which TRL would leave out.
        bare = Bare(model, _inside_any_wrapper)
        live = {
            bare.key(_names.state_key(it)): it for it, _ in model.named_parameters(remove_duplicate=False)
        }
        paths = {key: ADAPTED.split(it)[0].removesuffix(".weight") for key, it in live.items() if key}
        tied = sorted(paths.keys() & {*ties(self._plain), *ties(self._plain).values()})
        if any(ADAPTED.search(live[it]) for it in tied):
            self._untied = {key: paths[key] for key in tied}
        for key, path in paths.items():
            if live[key].endswith(".base_layer.bias"):
                self._biased[key] = model.get_submodule(path)

    def _by_the_models_names(self) -> Iterator[tuple[str, torch.Tensor]]:
        parts, seen = [_only(self._generation.model, it) for it in self._untied.values()], set()
        for part in (*parts, self._generation.model):
            (generation := copy.copy(self._generation)).model = part
            for key, tensor in generation._iter_model_params():
                if key not in seen:
                    seen.add(key)
                    yield key, self._with_bias(self._biased[key], tensor) if key in self._biased else tensor

    def _with_bias(self, layer: Any, bias: torch.Tensor) -> torch.Tensor:
        for name in filter(layer.lora_bias.get, layer.active_adapters):
            with self._generation._dist.gather_params([own := layer.lora_B[name].bias]):
                whole = own.full_tensor() if isinstance(own, DTensor) else own
                bias = (bias + whole.detach().to(bias.device) * layer.scaling[name]).to(bias.dtype)
        return bias


def _only(model: Module, path: str) -> Module:
    """A copy of a model that has nothing but the live layer at `path`, or the parameter there."""
    if not path:
        return model
    name, _, rest = path.partition(".")
    pruned, child = _shallow_copy(model), model._modules.get(name)
    parameters = {name: model._parameters[name]} if child is None else {}
    vars(pruned).update(_parameters=parameters, _buffers={}, _modules={})
    if child is not None:
        pruned._modules[name] = _only(child, rest)
    return pruned
