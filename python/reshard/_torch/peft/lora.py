"""A PEFT model's weights as they would be with its LoRA merged in.

PEFT's own `merge` does the arithmetic, on a copy of one layer at a time. Merging into the live weights and
out again would change them, since both steps round.
"""

from __future__ import annotations

import functools
from collections import ChainMap
from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import Any

import torch
import torch.distributed as dist
from peft import PeftMixedModel, PeftModel
from peft.tuners import lora
from peft.tuners.lora.variants import DoraEmbeddingVariant, DoraLinearVariant
from peft.tuners.tuners_utils import BaseTuner, BaseTunerLayer
from peft.utils.other import AuxiliaryTrainingWrapper, ModulesToSaveWrapper
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Placement
from torch.nn import Module

from reshard import InvalidArgument
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.bare import Bare, inside_torch_wrapper, with_tensors
from reshard._torch.tensors.boxes import Box, Cut, cut_of, views, whole_cut
from reshard._torch.tensors.values import bytes_of, identity, values_of

#: The layers whose `merge` adds to plain weights. Those for quantised weights would quantise the sum again.
MERGEABLE = (lora.Linear, lora.Embedding, lora.layer.Conv1d, lora.Conv2d, lora.Conv3d, lora.ParamWrapper)
#: FP8 is a floating-point dtype too, but its weights have scales.
PLAIN_DTYPES = (torch.float64, torch.float32, torch.bfloat16, torch.float16)
#: How the names start of the variants of LoRA that can be merged. Others depend on the layer's input.
MERGEABLE_VARIANTS = ("Dora", "Velora", "BdLora", "Monteclora", "MiCA", "Kasa")


class Merge:
    """The LoRA layers of a model, at one moment."""

    def __init__(self, model: Module, state: Mapping[str, Any]) -> None:
        self.bare = Bare(model, _inside_any_wrapper, without=["_hf_peft_config_loaded"])
        self._state = state
        self._layers = [
            _Layer(path, it) for path, it in self.bare.wrappers.items() if isinstance(it, lora.LoraLayer)
        ]
        if not self._layers:
            raise InvalidArgument("merge_lora=True needs a model with LoRA layers, and this one has none")
        for layer in self._layers:
            layer.check(state)
        #: For each weight that an adapter has yet to leave, all keys of that memory. It leaves them all.
        self._sharers = _sharers([key for it in self._layers if it.unmerges for key in it.keys], state)
        #: The sharded tensors that merging needs whole, on the host.
        self._wholes: dict[str, torch.Tensor] = {}

    def keys(self) -> set[str]:
        """The live model's keys whose values merging changes."""
        return {key for layer in self._layers for key in layer.keys}.union(*self._sharers.values())

    def sharded_sizes(self, ranks: Collection[int]) -> dict[str, int]:
        """The bytes of each tensor that `take_whole` must be given. These `ranks` must have all its parts."""
        sizes, others_of = {}, functools.cache(_ranks_with_other_parts)
        for key in (key for layer in self._layers for key in layer.gathered_keys):
            it = self._state[key]
            if isinstance(it, DTensor) and (others := others_of(it.device_mesh, it.placements)):
                if outside := others.difference(ranks):
                    raise InvalidArgument(
                        f"merge_lora needs rank {min(outside)}'s part of {key!r}; make a new Publisher on "
                        "every rank, with a `group` that has all ranks over which the LoRA is sharded",
                        code="tensors_changed",
                    )
                sizes[key] = it.numel() * it.element_size()
        return sizes

    def own_bytes(self, key: str) -> torch.Tensor:
        """Those of the whole tensor, with zeros for what this rank lacks."""
        return bytes_of(_spread(key, self._state[key]))

    def take_whole(self, key: str, data: torch.Tensor) -> None:
        """Keep a copy of the maxima of all ranks' `own_bytes`."""
        tensor = self._state[key]
        self._wholes[key] = whole = data.clone().view(tensor.dtype).view(tensor.shape)
        if not torch.equal(bytes_of(_own_part(whole, _cut(tensor))), bytes_of(_local(key, tensor).cpu())):
            raise InvalidArgument(f"ranks that have the same part of {key!r} have different values in it")

    def values(self) -> Iterator[tuple[str, torch.Tensor]]:
        """This rank's merged part of each of `keys`."""
        state, wholes, self._wholes = dict(self._state), self._wholes, {}

        def whole(key: str) -> torch.Tensor:
            return wholes[key].to(state[key].device) if key in wholes else _spread(key, state[key])

        for layer in (it for it in self._layers if it.unmerges):
            factors = {key: whole(key) for key in layer.gathered_keys}
            # A later layer may need all of a weight that it shares with this one.
            needed = {key: whole(it) for key in layer.keys for it in self._sharers[key] if it in wholes}
            for key, values in layer.merged(ChainMap(needed, state), factors).items():
                sharers = self._sharers[key]
                wholes.update({it: values for it in sharers if it in wholes})
                local = _own_part(values, _cut(state[key])) if key in needed else values
                if len(sharers) > 1:
                    state.update(dict.fromkeys(sharers, _cut_like(state[key], local)))
                yield from ((it, local) for it in sharers)
        for layer in (it for it in self._layers if not it.unmerges):
            yield from layer.merged(state, {key: whole(key) for key in layer.gathered_keys}).items()


class _Layer:
    def __init__(self, path: str, live: Any) -> None:
        self._path, self._live, self._prefix = path, live, _names.key_prefix(path)
        #: Whether the layer's next forward pass will take its adapters out of the weight.
        self.unmerges = bool(live.merged and live.disable_adapters)
        base = live.get_base_layer()
        self._base_prefix = next(
            _names.key_prefix(at) for at, it in live.named_modules(prefix=path) if it is base
        )
        names = [
            getattr(live, "parameter_name", "weight"),
            *(["bias"] if any(live.lora_bias.values()) else []),
        ]
        #: The base layer's tensors that this layer adds to. The first is the weight.
        self.keys = [self._base_prefix + name for name in names]
        #: Whether a copy of the layer can be given others. FSDP1 may leave only views of its flat parameter.
        self._is_registered = all(name in base._parameters or name in base._buffers for name in names)
        self.own_keys = [
            _names.key_prefix(f"{path}.{name}")[:-1]
            for name, _ in live.named_parameters(remove_duplicate=False)
            if not _names.key_prefix(name).startswith("base_layer.")
        ]
        #: DoRA's norm of an embedding runs over the vocabulary, which is what gets sharded.
        self._needs_whole = any(isinstance(it, DoraEmbeddingVariant) for it in live.lora_variant.values())
        self.gathered_keys = self.own_keys + (self.keys if self._needs_whole else [])

    def check(self, state: Mapping[str, Any]) -> None:
        if absent := next((it for it in (*self.keys, *self.own_keys) if it not in state), None):
            raise InvalidArgument(
                f"merge_lora can't merge layer {self._prefix[:-1]!r}, since the state dict has no "
                f"{absent!r}; FSDP1 needs use_orig_params=True and a state dict on every rank, and lora_bias "
                "needs a layer that has a bias"
            )
        weight = state[self.keys[0]]
        if not isinstance(self._live, MERGEABLE) or weight.dtype not in PLAIN_DTYPES:
            kind = f"{type(self._live).__module__}.{type(self._live).__name__}"
            problem = f"it is a {kind} on {weight.dtype}"
        elif unknown := [it for it in self._active_variants() if not it.startswith(MERGEABLE_VARIANTS)]:
            problem = f"its LoRA is a {unknown[0]}"
        elif not self._is_registered:
            problem = "its weight is no parameter of its own, as under FSDP1 without use_orig_params=True"
        elif not all(self._works_on(_cut(weight), it) for it in self._live.lora_variant.values()):
            problem = "its variant of LoRA needs more of the weight than one rank has"
        else:
            return
        raise InvalidArgument(
            f"merge_lora can't merge layer {self._prefix[:-1]!r}, since {problem}; publish the adapter by "
            "itself, without merge_lora"
        )

    def _active_variants(self) -> list[str]:
        active = [] if self._live.disable_adapters else self._live.active_adapters
        return [type(it).__name__ for name, it in self._live.lora_variant.items() if name in active]

    def _works_on(self, cut: Cut, variant: object) -> bool:
        by_rows = isinstance(variant, DoraLinearVariant) and not self._live.fan_in_fan_out
        return (
            self._needs_whole
            or cut.local_shape == cut.shape
            or (by_rows and cut.local_shape[1:] == cut.shape[1:])
        )

    @torch.no_grad()
    def merged(
        self, state: Mapping[str, Any], factors: Mapping[str, torch.Tensor]
    ) -> dict[str, torch.Tensor]:
        box = self._only_box(_cut(state[self.keys[0]]))
        bases = {
            key: _local(key, state[key]).clone() if box else _spread(key, factors.get(key, state[key]))
            for key in self.keys
        }

        def tensor_of(key: str) -> torch.Tensor | None:
            if key not in self.own_keys:
                return bases.get(key)
            return factors[key] if box is None else self._factor_for(box, key, factors[key])

        clone = with_tensors(self._live, self._path, tensor_of)
        # This follows the layer's forward pass, which adds nothing to a weight that has any adapter in it.
        if self.unmerges:
            clone.unmerge()
        elif clone.active_adapters and not (clone.merged or clone.disable_adapters):
            clone.merge(adapter_names=list(clone.active_adapters))
        merged = {
            key: getattr(clone.get_base_layer(), key.removeprefix(self._base_prefix)) for key in self.keys
        }
        return merged if box else {key: _own_part(it, _cut(state[key])) for key, it in merged.items()}

    def _only_box(self, cut: Cut) -> Box | None:
        """The rank's box, if that can be merged as a smaller layer. Otherwise the whole layer is merged."""
        simple = isinstance(self._live, lora.Linear) and not self._live.lora_variant and len(self.keys) == 1
        return cut.boxes[0] if simple and len(cut.boxes) == 1 else None

    def _factor_for(self, box: Box, key: str, whole: torch.Tensor) -> torch.Tensor:
        is_output_side = key.startswith(self._prefix + "lora_B.")
        dim = int(is_output_side == self._live.fan_in_fan_out)
        return whole.narrow(0 if is_output_side else 1, box.offset[dim], box.size[dim])


def _inside_any_wrapper(module: Any) -> str | None:
    if isinstance(module, PeftMixedModel):
        return "base_model"
    if isinstance(module, PeftModel) and not module.active_peft_config.is_prompt_learning:
        return "base_model"
    if isinstance(module, BaseTuner):
        return "model"
    if isinstance(module, lora.LoraLayer):
        return "base_layer"
    if isinstance(module, ModulesToSaveWrapper):
        active = [] if module.disable_adapters else module.active_adapters
        return next(
            (f"modules_to_save.{it}" for it in active if it in module.modules_to_save), "original_module"
        )
    if isinstance(module, PeftModel | BaseTunerLayer | AuxiliaryTrainingWrapper):
        raise InvalidArgument(
            f"merge_lora merges only LoRA, and the model has a {type(module).__name__} of another kind; "
            "publish the adapter by itself, without merge_lora"
        )
    return inside_torch_wrapper(module)


def _sharers(keys: list[str], state: Mapping[str, Any]) -> dict[str, list[str]]:
    """For each of `keys`, those whose tensors are the same memory on this rank, itself included."""
    alike: dict[Hashable, list[str]] = {}
    for key, it in state.items() if keys else ():
        if isinstance(it, torch.Tensor):
            alike.setdefault(identity(it._local_tensor if isinstance(it, DTensor) else it), []).append(key)
    by_key = {key: group for group in alike.values() for key in group}
    return {key: by_key[key] for key in keys}


def _cut_like(tensor: torch.Tensor, local: torch.Tensor) -> torch.Tensor:
    return DTensor(local, tensor._spec, requires_grad=False) if isinstance(tensor, DTensor) else local


def _ranks_with_other_parts(mesh: DeviceMesh, placements: tuple[Placement, ...]) -> set[int]:
    """Those next to this rank along each dimension of the mesh that cuts a tensor."""
    if mesh.get_coordinate() is None:
        return set()
    cutting = [dim for dim, it in enumerate(placements) if not it.is_replicate() and mesh.size(dim) > 1]
    return {it for dim in cutting for it in dist.get_process_group_ranks(mesh.get_group(dim))} - {
        mesh.get_rank()
    }


def _cut(tensor: torch.Tensor) -> Cut:
    if not isinstance(tensor, DTensor):
        return whole_cut(tuple(tensor.shape))
    size = tuple(tensor._local_tensor.shape)
    cut = cut_of(tensor._spec, size)
    return Cut(tuple(tensor.shape), size, cut.boxes if cut else ())


def _local(key: str, tensor: torch.Tensor) -> torch.Tensor:
    return values_of(key, tensor._local_tensor if isinstance(tensor, DTensor) else tensor)


def _spread(key: str, tensor: torch.Tensor) -> torch.Tensor:
    """A new whole tensor that has this rank's boxes, and zeros elsewhere."""
    local, cut = _local(key, tensor), _cut(tensor)
    whole = local.new_zeros(cut.shape)
    for box, view in zip(cut.boxes, views(local, cut), strict=True):
        whole[_index(box)] = view
    return whole


def _own_part(whole: torch.Tensor, cut: Cut) -> torch.Tensor:
    local = whole.new_empty(cut.local_shape)
    for box, view in zip(cut.boxes, views(local, cut), strict=True):
        view.copy_(whole[_index(box)])
    return local


def _index(box: Box) -> tuple[slice, ...]:
    return tuple(slice(start, start + length) for start, length in zip(box.offset, box.size, strict=True))
