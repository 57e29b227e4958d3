"""Whether an adapter is one of the engine's base model. vLLM pads a small matrix, and skips some tensors."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any, TypeAlias

import torch
from vllm.lora.utils import is_base_embedding_weights

import reshard
from reshard._engines.forms import ending
from reshard._torch.peft.adapter_files import AdapterFiles

#: The numbers of inputs and outputs that a layer may have.
Sizes: TypeAlias = list[tuple[int, int]]


def check_adapter(slots: Any, adapter: Any, files: AdapterFiles) -> set[str]:
    """Refuse what this rank can tell to be wrong. Return the adapter's layers that it lacks."""
    unplaced = _check_layers(slots, adapter)
    for name, weight in files.tensors(is_base_embedding_weights):
        _check_base_weight(slots.model, name, weight)
    return unplaced


def _check_layers(slots: Any, adapter: Any) -> set[str]:
    unplaced = {name for name in adapter.loras if ".experts" not in name}
    for name, sizes, count in _layers(slots):
        if (lora := slots._get_lora_layer_weights(adapter, name)) is None:
            continue
        unplaced.discard(lora.module_name)
        if not sizes:
            raise reshard.InvalidArgument(
                f"reshard doesn't know the size of the engine's layer {name!r}, so it can't check a LoRA for "
                "it; publish with merge_lora=True, and load that as the base model"
            )
        shapes = [None if it is None else tuple(it.shape) for it in (lora.lora_a, lora.lora_b)]
        wanted = [[(lora.rank * count, inputs), (outputs, lora.rank * count)] for inputs, outputs in sizes]
        if shapes not in wanted:
            raise reshard.InvalidArgument(
                f"the adapter's matrices for {lora.module_name!r} have the shapes {shapes}, and its config "
                f"and the engine's layer make {' or '.join(map(str, wanted))}; train it on the engine's base "
                "model"
            )
    return unplaced


def _layers(slots: Any) -> Iterator[tuple[str, Sizes, int]]:
    """The layers that take a LoRA, and the parts of fused ones, each with how many LoRAs it stacks."""
    for name, wrapper in slots.modules.items():
        layer, parts = getattr(wrapper, "base_layer", wrapper), slots.packed_modules.get(name, ())
        if hasattr(wrapper, "moe_config"):
            yield from _of_experts(name, parts, wrapper.moe_config)
        elif hasattr(layer, "embedding_dim"):
            yield name, [(layer.org_vocab_size, layer.embedding_dim)], 1
        elif hasattr(layer, "logits_as_input"):
            yield name, [(wrapper.hidden_size, layer.org_vocab_size)], 1
        elif hasattr(layer, "input_size"):
            yield from _of_linear(name, parts, layer)
        else:
            yield from ((it, [], 1) for it in (name, *parts))


def _of_linear(name: str, parts: list[str], layer: Any) -> Iterator[tuple[str, Sizes, int]]:
    outputs = getattr(layer, "output_sizes", None) or [layer.output_size]
    if hasattr(layer, "total_num_kv_heads"):
        # `output_sizes` counts a head once for each rank that has it.
        heads = layer.total_num_heads, layer.total_num_kv_heads, layer.total_num_kv_heads
        widths = layer.head_size, layer.head_size, layer.v_head_size
        outputs = [count * width for count, width in zip(heads, widths, strict=True)]
    yield name, [(layer.input_size, sum(outputs))], 1
    # With fewer parts than outputs, one part has several, as Qwen3.5's `in_proj_qkv` does.
    spare = range(len(outputs) - len(parts) + 1)
    for at, part in enumerate(parts):
        runs = {sum(outputs[at + start : at + stop + 1]) for stop in spare for start in spare[: stop + 1]}
        yield part, [(layer.input_size, it) for it in sorted(runs)], 1


def _of_experts(name: str, parts: list[str], config: Any) -> Iterator[tuple[str, Sizes, int]]:
    """PEFT stacks the LoRAs of all experts, under these two names. Other trainers have one for each."""
    hidden, inner = (
        config.hidden_dim_unpadded,
        config.intermediate_size_per_partition_unpadded * config.tp_size,
    )
    sizes = [(hidden, inner), (hidden, 2 * inner), (inner, hidden)]
    yield from ((it, sizes, config.num_experts) for it in (name, f"{name}.base_layer"))
    yield from ((it, sizes, 1) for it in parts)


def _check_base_weight(model: torch.nn.Module, name: str, weight: torch.Tensor) -> None:
    """PEFT saves the embedding or the head under a LoRA too, and loads it. vLLM keeps its own."""
    for path, layer in model.named_modules(remove_duplicate=False):
        rows: Any = vars(layer).get("shard_indices")
        if rows is None or ending(f"{path}.weight") != ending(name):
            continue
        given, own = (
            weight[rows.org_vocab_start_index : rows.org_vocab_end_index],
            getattr(layer, "weight", None),
        )
        if own is None or not _are_alike(given, own[: rows.num_org_elements].cpu()):
            raise reshard.InvalidArgument(
                f"the adapter's {name!r} isn't the engine's own weight, and a slot has no place for it; "
                "freeze that weight, or publish with merge_lora=True and load that as the base model"
            )


def _are_alike(one: torch.Tensor, other: torch.Tensor) -> bool:
    """Whether either is the other, cast."""
    return torch.equal(one.to(other.dtype), other) or torch.equal(one, other.to(one.dtype))
