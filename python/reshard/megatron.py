"""Megatron-Core's GPT models as a source, under the names and shapes of a Hugging Face checkpoint.

reshard.torch.Publisher(store, "policy", reshard.megatron.source(model_chunks)).publish(step=step)
"""

from __future__ import annotations

import dataclasses
import re
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import megatron.core
import torch
from megatron.core.dist_checkpointing.dict_utils import nested_values
from megatron.core.dist_checkpointing.mapping import ShardedTensor, ShardedTensorFactory
from megatron.core.models.gpt import GPTModel
from megatron.core.transformer import TransformerConfig
from megatron.core.utils import unwrap_model

from reshard import InvalidArgument
from reshard._arguments import natural, refuse
from reshard._torch.tensors.boxes import Cut, views, whole_cut
from reshard._torch.tensors.tracing import boxes_from, stand_in
from reshard._torch.tensors.values import is_wrapper
from reshard.torch import Part

#: The keys of Megatron's distributed checkpoints, which are the same for all its kinds of layer, and their
#: names in Hugging Face's. Where there are several, the tensor's rows are dealt out among them.
OUTSIDE_LAYERS = {
    "embedding.word_embeddings.weight": ["model.embed_tokens.weight"],
    "decoder.final_layernorm.weight": ["model.norm.weight"],
    "output_layer.weight": ["lm_head.weight"],
}
IN_A_LAYER = {
    "self_attention.linear_qkv.layer_norm_": ["input_layernorm."],
    "self_attention.linear_qkv.": ["self_attn.q_proj.", "self_attn.k_proj.", "self_attn.v_proj."],
    "self_attention.q_layernorm.": ["self_attn.q_norm."],
    "self_attention.k_layernorm.": ["self_attn.k_norm."],
    "self_attention.linear_proj.": ["self_attn.o_proj."],
    "pre_mlp_layernorm.": ["post_attention_layernorm."],
    "mlp.linear_fc1.layer_norm_": ["post_attention_layernorm."],
    "mlp.linear_fc1.": ["mlp.gate_proj.", "mlp.up_proj."],
    "mlp.linear_fc2.": ["mlp.down_proj."],
    "mlp.router.": ["mlp.gate."],
    "mlp.experts.experts.linear_fc1.": ["mlp.experts.{}.gate_proj.", "mlp.experts.{}.up_proj."],
    "mlp.experts.experts.linear_fc2.": ["mlp.experts.{}.down_proj."],
}
LAYER_KEY = re.compile(r"decoder\.layers\.(\d+)\.(.*?)(weight|bias)")
#: With other values for these settings, tensors of the same keys would mean something else.
REQUIRED_SETTINGS = {
    "normalization": "RMSNorm",
    "gated_linear_unit": True,
    "layernorm_zero_centered_gamma": False,
    "rotary_interleaved": False,
    "attention_output_gate": False,
    "moe_mlp_glu_interleave_size": None,
}
#: The release whose settings were checked. Any other may store a tensor otherwise under the same key.
CHECKED_RELEASE = "0.16."


def source(
    model_chunks: torch.nn.Module | Sequence[torch.nn.Module], *, vocab_size: int | None = None
) -> Callable[[], dict[str, list[Part]]]:
    """A source for `reshard.torch.Publisher`, on every rank of a Llama-style or Qwen3-MoE model.

    It gives views of this rank's parameters, and makes no collective call.

    Args:
        model_chunks: This rank's `GPTModel`, or its list of them, with or without Megatron's wrappers.
        vocab_size: The vocabulary's size without Megatron's padding. The default keeps all rows.
    """
    chunks = unwrap_model(list(model_chunks) if isinstance(model_chunks, Sequence) else [model_chunks])
    rows = None if vocab_size is None else natural("vocab_size", vocab_size)
    pieces: list[_Piece] = []

    def state_dict() -> dict[str, list[Part]]:
        # The first call is the Publisher's constructor, which tells all ranks of one rank's error.
        if not pieces:
            pieces.extend([piece for chunk in chunks for piece in _pieces_of(chunk, rows)])
        state: dict[str, list[Part]] = {}
        for name, module, attribute, cut in pieces:
            boxes = zip(cut.boxes, views(getattr(module, attribute).detach(), cut), strict=True)
            state.setdefault(name, []).extend(Part(view, box.offset, cut.shape) for box, view in boxes)
        return state

    return state_dict


class _Piece(NamedTuple):
    """The boxes of a checkpoint's tensor that are in one parameter. Offloading may replace that."""

    name: str
    module: torch.nn.Module
    attribute: str
    cut: Cut


class _Rows(NamedTuple):
    """Some rows of one of Megatron's whole tensors, and where they go in the checkpoint."""

    name: str
    rows: range
    first_there: int
    count_there: int


def _pieces_of(chunk: Any, vocab_size: int | None) -> Iterator[_Piece]:
    _check(chunk, vocab_size)
    for key, sharded in chunk.sharded_state_dict(metadata={"non_homogeneous_layers": True}).items():
        if not isinstance(sharded, ShardedTensor | ShardedTensorFactory):
            continue
        path, _, attribute = key.rpartition(".")
        module = chunk.get_submodule(path)
        parameter = getattr(module, attribute)
        if is_wrapper(parameter):
            raise InvalidArgument(
                f"parameter {key!r} is a {type(parameter).__name__}; reshard.megatron needs plain "
                "parameters, so turn off FSDP and fp8_param"
            )
        # Megatron says where its shards lie by cutting them up, which for some means a copy. So it gets a
        # stand-in, from which the same cuts can be made as views.
        shape = tuple(parameter.shape)
        traced = dataclasses.replace(sharded, data=stand_in(0, shape, parameter.dtype))
        for shard in nested_values([traced.build() if isinstance(traced, ShardedTensorFactory) else traced]):
            for name, data, offset, whole in _renamed(shard, chunk.config, vocab_size):
                boxes = tuple(
                    box._replace(offset=tuple(map(sum, zip(box.offset, offset, strict=True))))
                    for box in boxes_from(data.origins, 0, whole_cut(shape).boxes[0])
                )
                yield _Piece(name, module, attribute, Cut(whole, shape, boxes))


def _check(chunk: Any, vocab_size: int | None) -> None:
    if not isinstance(chunk, GPTModel):
        raise refuse("each model chunk", "a GPTModel of megatron.core", chunk)
    for setting, required in REQUIRED_SETTINGS.items():
        if (found := getattr(chunk.config, setting, required)) != required:
            raise InvalidArgument(
                f"reshard.megatron knows Llama-style and Qwen3-MoE models, which have "
                f"{setting}={required!r}, and this one has {found!r}"
            )
    if not megatron.core.__version__.startswith(CHECKED_RELEASE):
        raise InvalidArgument(
            f"reshard.megatron knows how megatron-core {CHECKED_RELEASE}x stores its tensors, and this is "
            f"{megatron.core.__version__}; publish a generator over Megatron-Bridge's export"
        )
    known = {it.name for it in dataclasses.fields(TransformerConfig)}
    for field in dataclasses.fields(chunk.config):
        if field.name not in known and getattr(chunk.config, field.name) != field.default:
            raise InvalidArgument(
                f"the setting {field.name} is not megatron-core's own, and may change how tensors are "
                "stored; publish a generator over Megatron-Bridge's export"
            )
    if vocab_size is not None and not 0 < vocab_size <= chunk.vocab_size:
        raise InvalidArgument(f"vocab_size is {vocab_size}, and the model has {chunk.vocab_size} rows")


def _renamed(
    shard: Any, config: Any, vocab_size: int | None
) -> Iterator[tuple[str, Any, tuple[int, ...], tuple[int, ...]]]:
    """A shard's parts of the checkpoint's tensors, each with its name, its offset and the whole's shape."""
    names, data = _names_of(shard.key), shard.data[(None,) * shard.prepend_axis_num]
    offset, shape = shard.global_offset, shard.global_shape
    if "{}" not in names[0]:
        data, offset, shape = data[None], (0, *offset), (1, *shape)
    has_vocabulary = shard.key in OUTSIDE_LAYERS and len(shape) == 3
    count = vocab_size if has_vocabulary and vocab_size else shape[1]
    held = range(offset[1], offset[1] + data.shape[1])
    for name, rows, first_there, count_there in _dealt_out(names, count, config):
        start, stop = max(rows.start, held.start), min(rows.stop, held.stop)
        for expert in range(len(data) if start < stop else 0):
            yield (
                name.format(offset[0] + expert),
                data[expert, start - held.start : stop - held.start],
                (first_there + start - rows.start, *offset[2:]),
                (count_there, *shape[2:]),
            )


def _names_of(key: str) -> list[str]:
    if key in OUTSIDE_LAYERS:
        return OUTSIDE_LAYERS[key]
    if (found := LAYER_KEY.fullmatch(key)) and found[2] in IN_A_LAYER:
        return [f"model.layers.{found[1]}.{name}{found[3]}" for name in IN_A_LAYER[found[2]]]
    raise InvalidArgument(
        f"tensor {key!r} has no name in a Llama-style or Qwen3-MoE checkpoint, the kinds that "
        "reshard.megatron knows; publish this model's shards as Parts"
    )


def _dealt_out(names: list[str], count: int, config: Any) -> Iterator[_Rows]:
    """Gate and up are halves. Q, K and V take turns, once for each group of heads that shares its keys."""
    groups, shares = 1, [count // len(names)] * len(names)
    if len(names) == 3:
        groups, head = config.num_query_groups, config.kv_channels
        shares = [head * config.num_attention_heads // groups, head, head]
    start = 0
    for group in range(groups):
        for name, share in zip(names, shares, strict=True):
            yield _Rows(name, range(start, start + share), group * share, groups * share)
            start += share
