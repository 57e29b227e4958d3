"""A model without plain shards, as TRL gathers it: its LoRA is merged in, and its weights are dequantised.

TRL's walk meets a shared weight once, whichever of its layers has an adapter. It passes over a LoRA's bias
and trainable tokens, adds an adapter that is merged or disabled, takes 8-bit codes for values, and leaves a
quantised `Conv1D` transposed.
"""

from __future__ import annotations

import copy
import re
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import torch
from torch.distributed.tensor import DTensor
from torch.nn import Module
from transformers.conversion_mapping import get_model_conversion_mapping
from transformers.core_model_loading import PrefixChange, revert_weight_conversion
from transformers.pytorch_utils import Conv1D
from trl.generation.vllm_generation import _merge_lora

from reshard import InvalidArgument
from reshard._torch.hf.pretrained import _has_adapter, config_files, model_within, ties
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.bare import Bare, _shallow_copy
from reshard._torch.tensors.values import identity

from ._joining import for_a_part, in_groups

#: What follows a layer's path in the key of a weight that an adapter adds to or replaces.
ADAPTED = re.compile(r"\.(base_layer|modules_to_save)\.")
BASE = ".base_layer."
HAS_ADAPTER = "_hf_peft_config_loaded"


class Gathered:
    """The model of one of TRL's `VLLMGeneration`s, as it is for one sync. Every rank walks its tensors."""

    def __init__(self, generation: Any) -> None:
        self._generation, model = generation, generation.model
        self._merges = has_layers_of_peft(model)
        _check_walk(model, generation._dist, self._merges)
        bare = _without_adapters(model) if self._merges else Bare(model_within(model), without=[HAS_ADAPTER])
        #: The model that the version is a checkpoint of.
        self.plain: Any = model_within(bare.module)
        #: For each name that the walk has given, the keys that it is made from, and whether it equals each.
        self.sources: dict[str, dict[str, bool]] = {}
        self._has_8_bits = getattr(self.plain, "is_loaded_in_8bit", False)
        #: The model's tied keys, if an adapter has undone its ties.
        self._untied: list[str] = []
        #: The paths of the layers that share a weight, and yet each have their own in a version.
        self._apart: list[str] = []
        #: By key, what is left to do to a tensor of TRL's walk.
        self._amends: dict[str, Callable[[torch.Tensor], torch.Tensor]] = {}
        if self._merges:
            self._survey(model, bare)

    def files(self, dtype: torch.dtype) -> dict[str, bytes | str]:
        plain: Any = _shallow_copy(self.plain)
        if getattr(plain, "is_loaded_in_4bit", False) or (self._merges and self._has_8_bits):
            plain.config = copy.copy(plain.config)
            del plain.config.quantization_config
        return config_files(plain, dtype, self._untied)

    def tensors(self) -> Iterator[tuple[str, torch.Tensor]]:
        """By the checkpoint's names."""
        model: Any = _shallow_copy(self.plain)
        if (conversions := getattr(model, "_weight_conversions", None)) is None:
            # As saving chooses them for a model that wasn't loaded.
            usual = get_model_conversion_mapping(model, add_legacy=False)
            conversions = [it for it in usual if not isinstance(it, PrefixChange)]
        # Saving reverses what loading did. The walk has undone this step already, and it has no reverse.
        conversions = [it for it in conversions if not _loads_codes(it)]
        model._weight_conversions = [for_a_part(it) for it in conversions]
        for group in in_groups(self._by_the_models_names(), conversions):
            for name, saved in revert_weight_conversion(model, dict(group)).items():
                self.sources[name] = {key: identity(it) == identity(saved) for key, it in group.items()}
                yield name, saved

    def _survey(self, model: Module, bare: Bare) -> None:
        from ._peft_view import added_by, unmerge_disabled, with_only_lora

        unmerge_disabled(model, self._generation._dist.is_zero3 or self._generation._dist.is_fsdp)
        every = (it for it, _ in model.named_parameters(remove_duplicate=False))
        live = {key: it for it in every if (key := bare.key(_names.state_key(it)))}
        tied = sorted(live.keys() & {*ties(self.plain), *ties(self.plain).values()})
        if any(ADAPTED.search(live[it]) for it in tied):
            self._untied = tied
        uses = Counter(id(model.get_parameter(it)) for it in live.values())
        shared = [
            key for key, it in live.items() if uses[id(model.get_parameter(it))] > 1 and key not in tied
        ]
        names = (it for it, _ in with_only_lora(model).named_parameters(remove_duplicate=False))
        paths = {it.replace(".base_layer", ""): it.split(BASE)[0].removesuffix(".weight") for it in names}
        self._apart = [paths[key] for key in self._untied + shared]
        for key, name in live.items():
            path, owner = name.rpartition(BASE)[0], model.get_submodule(name.rpartition(".")[0])
            adapted = model.get_submodule(path) if path else None
            added = added_by(adapted) if path else []
            if name.endswith(".token_adapter.base_layer.weight"):
                self._amends[key] = partial(self._with_tokens, adapted, added)
            elif name.endswith(".base_layer.bias") and not path.endswith(".token_adapter"):
                self._amends[key] = partial(self._with_bias, adapted, added)
            elif self._has_8_bits and model.get_parameter(name).dtype == torch.int8:
                self._amends[key] = partial(_from_8_bits, owner, adapted if added else None)
            elif name.endswith(".weight") and _was_conv1d(owner):
                self._amends[key] = torch.t

    def _by_the_models_names(self) -> Iterator[tuple[str, torch.Tensor]]:
        model, seen = self._generation.model, set()
        if self._merges:
            from ._peft_view import with_only_lora

            model = with_only_lora(model)
        for part in (*(_only(model, it) for it in self._apart), model):
            (generation := copy.copy(self._generation)).model = part
            for key, tensor in generation._iter_model_params():
                # With a unit of FSDP1, TRL also gives the shards of the units inside it.
                if key not in seen and not key.endswith("._flat_param"):
                    seen.add(key)
                    yield key, self._amends[key](tensor) if key in self._amends else tensor

    def _with_bias(self, layer: Any, added: list[str], bias: torch.Tensor) -> torch.Tensor:
        for name in filter(layer.lora_bias.get, added):
            own = self._whole(layer.lora_B[name].bias).to(bias.device)
            bias = (bias + own * layer.scaling[name]).to(bias.dtype)
        return bias

    def _with_tokens(self, layer: Any, added: list[str], weight: torch.Tensor) -> torch.Tensor:
        for name in (it for it in added if it in layer.trainable_tokens_delta):
            rows = torch.tensor(layer.token_indices[name], device=weight.device)
            weight = weight.index_copy(0, rows, self._whole(layer.trainable_tokens_delta[name]).to(weight))
        return weight

    def _whole(self, own: torch.Tensor) -> torch.Tensor:
        with self._generation._dist.gather_params([own]):
            return (own.full_tensor() if isinstance(own, DTensor) else own).detach().clone()


def has_layers_of_peft(model: Module) -> bool:
    """They stay when transformers deletes a model's last adapter."""
    return _has_adapter(model) or any(type(it).__module__.startswith("peft.") for it in model.modules())


def _check_walk(model: Module, backend: Any, merges: bool) -> None:
    """Under FSDP, TRL dequantises nothing. Under FSDP1 it merges nothing either."""
    base = model_within(model)
    has_codes = getattr(base, "is_loaded_in_4bit", False) or (
        merges and getattr(base, "is_loaded_in_8bit", False)
    )
    if backend.is_fsdp and has_codes:
        raise InvalidArgument(
            "under FSDP, TRL gathers bitsandbytes' codes and not their values; train this model under DDP, "
            "or load it unquantised"
        )
    if backend.fsdp_version == 1 and merges:
        raise InvalidArgument(
            "under FSDP1, TRL merges no adapter into a quantised model, or into one that got it after its "
            "first sync; add the adapter to an unquantised model before training, or use FSDP2"
        )


def _without_adapters(model: Module) -> Bare:
    """It refuses the other kinds of adapter than LoRA, which TRL would leave out."""
    from ._peft_view import inside_any_wrapper

    return Bare(model, inside_any_wrapper, without=[HAS_ADAPTER])


def _from_8_bits(layer: Any, lora: Any, _: torch.Tensor) -> torch.Tensor:
    """A layer's first forward pass moves the largest value of each row from its weight to its state."""
    largest = layer.state.SCB if layer.weight.SCB is None else layer.weight.SCB
    weight: torch.Tensor = layer.weight.data * largest[:, None] / 127
    weight = weight if lora is None else _merge_lora(lora, weight)
    return weight.t() if _was_conv1d(layer) else weight


def _loads_codes(conversion: object) -> bool:
    """Whether it has read a checkpoint that bitsandbytes had quantised."""
    return any(type(it).__module__.endswith(".bitsandbytes") for it in getattr(conversion, "operations", ()))


def _was_conv1d(layer: Module) -> bool:
    """bitsandbytes has only linear layers, so transformers transposes GPT-2's matrices as it quantises."""
    return issubclass(getattr(layer, "source_cls", Module), Conv1D)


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
