"""Whether a version is one of the model that vLLM serves.

vLLM's loaders cut off a tensor that is too large, take a fused parameter for loaded once any part of it is,
and skip the head of a tied model. Each would leave an engine with weights that no version has.
"""

from __future__ import annotations

import json
import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

import torch
from vllm.config import ModelConfig
from vllm.distributed.parallel_state import get_tp_group
from vllm.utils import deep_gemm

import reshard
from reshard._engines.forms import Form, check_form, ending, forms_in, forms_of, quantisation_of
from reshard._engines.ties import HEAD, embedding_for, says_tied
from reshard._torch.peft.adapter_files import config_size
from reshard._torch.quantising.served import check_format, wanted
from reshard._torch.streams.slices import Bounds
from reshard._torch.tensors.frozen import declared, is_within
from reshard._torch.tensors.modules import persistent_buffers

from . import _scores
from ._experts import Experts
from ._prefixes import renamed

#: What all of a layer's experts have in common, which vLLM keeps in one or two parameters.
EXPERT = re.compile(r"(.*\.experts)\.\d+\.")
#: Layers that use an earlier one's keys and values need no weights for those, whatever their checkpoint has.
SHARED_KEYS = re.compile(r".*\.[kv]_proj\.")


def served_format(model: ModelConfig, known: Mapping[str, Form] | None) -> dict[str, object]:
    """The `quantize` for a trainer with plain weights, or else why reshard can't make the format."""
    if (config := quantisation_of(model)) is None:
        return {}
    known, text = (
        known or forms_in(model.model, model.revision),
        json.dumps(config, sort_keys=True, default=str),
    )
    try:
        return {
            "config": text,
            "quantize": wanted(config, known, requantises=deep_gemm.is_deep_gemm_e8m0_used()),
        }
    except reshard.InvalidArgument as error:
        return {"config": text, "refusal": str(error)}


def check_forms(
    model: torch.nn.Module,
    config: ModelConfig,
    info: reshard.Info,
    known: Mapping[str, Form],
    expected: Mapping[str, Form],
) -> None:
    """Compare a version with the tensors that the engine has loaded, and with those `expected` of it."""
    if config_size(info) is not None:
        raise reshard.InvalidArgument(
            f"version {info.version} is an adapter, and no base model; load it as a LoRA with the path "
            f"reshard:MODEL@{info.version}, or publish with merge_lora=True"
        )
    forms, frozen = forms_of(info), declared(info)

    def needed(tensors: Mapping[str, Form]) -> dict[str, Form]:
        names = (it for it in tensors if not is_within(it, frozen) or _is_part(model, it, frozen))
        return renamed({it: tensors[it] for it in names}, forms)

    known, expected = needed(known), needed(expected)
    check_format(quantisation_of(config), known, forms, info.version)
    _check_shapes(model, config, info, expected | known)
    _check_spare_biases(model, config, info, expected)
    layers = {name.rpartition(".")[0] for name in forms}
    for name in sorted(_companions(model, known) - forms.keys()):
        if name.rpartition(".")[0] in layers:
            raise reshard.InvalidArgument(
                f"version {info.version} has no tensor {name!r}, which the engine's layer computes with; "
                "publish all of the layer, quantised as the engine's checkpoint is"
            )
    _check_buffers(model, info, known)


def _check_shapes(
    model: torch.nn.Module, config: ModelConfig, info: reshard.Info, known: Mapping[str, Form]
) -> None:
    forms, either_way = forms_of(info), Experts(model, config, info).names
    for name in sorted(forms.keys() & known.keys()):
        ours, theirs = known[name], forms[name]
        if name in either_way and ours.shape == (theirs.shape[0], *theirs.shape[:0:-1]):
            continue
        check_form(name, ours, theirs, info.version)
    wholes = dict(_fused(model, known))
    begun = {whole for name, whole in wholes.items() if name in forms}
    shares_keys = getattr(config.hf_text_config, "num_kv_shared_layers", 0)
    for name, whole in wholes.items():
        if whole in begun and name not in forms and not (shares_keys and SHARED_KEYS.match(name)):
            raise reshard.InvalidArgument(
                f"version {info.version} has no tensor {name!r}, which is part of a fused parameter"
            )


def _check_spare_biases(
    model: torch.nn.Module, config: ModelConfig, info: reshard.Info, expected: Mapping[str, Form]
) -> None:
    """vLLM's loaders refuse other tensors for which they have no place, but pass over a bias."""
    for name in sorted(it for it in info.tensors if it.endswith(".bias") and it not in expected):
        weight = name.removesuffix("bias") + "weight"
        is_spare = weight in expected and weight in info.tensors
        if ending(weight) == HEAD:
            # A checkpoint may lack a tied head. The back end for transformers gives a head any bias.
            own = {ending(it) for it, _ in model.named_parameters(remove_duplicate=False)}
            is_spare = HEAD in own and ending(name) not in own and not config.using_transformers_backend()
        if is_spare and not (name == _scores.BIAS and _scores.takes_any_bias(model)):
            raise _no_place(info, name)


def check_reads(info: reshard.Info, read: Mapping[str, Sequence[Bounds]], expected: Collection[str]) -> None:
    """Judge the tensors that aren't `expected` by the boxes that this rank's loaders take of them."""
    ranks = get_tp_group()
    for name in sorted(read.keys() & info.tensors.keys() - set(expected)):
        shape, ends = info.tensors[name].shape, {tuple(stop for _, stop in it) for it in read[name]}
        is_dropped = not ends and name.endswith(".bias") and read.get(name.removesuffix("bias") + "weight")
        # The last rank of a layer takes the end of each tensor, unless other replicas share its experts.
        is_cropped = (
            ranks.is_last_rank and ends and shape not in ends and len(shape) < 3 and "experts" not in name
        )
        if is_dropped or is_cropped:
            raise _no_place(info, name)


def _no_place(info: reshard.Info, name: str) -> reshard.InvalidArgument:
    return reshard.InvalidArgument(
        f"version {info.version} is of another model: the engine has no place, or too small a place, for "
        f"tensor {name!r}, which has the shape {info.tensors[name].shape}"
    )


def constants(model: torch.nn.Module) -> set[str]:
    """The buffers that older checkpoints store, and that no version needs, since no state dict has them."""
    return {name for name in persistent_buffers(model) if name.endswith(".position_ids")}


def _check_buffers(model: torch.nn.Module, info: reshard.Info, known: Mapping[str, Form]) -> None:
    """A reload may keep or zero a buffer that the version lacks, such as the factor of a layer of Gemma 4."""
    own = set(map(ending, persistent_buffers(model).keys() - constants(model)))
    names = set(info.tensors)
    endings, layers = set(map(ending, names)), {name.rpartition(".")[0] for name in names}
    for name in sorted(known.keys() - names):
        if ending(name) in own and (ending(name) not in endings or name.rpartition(".")[0] in layers):
            raise reshard.InvalidArgument(
                f"version {info.version} has no tensor {name!r}, which is a buffer that the engine computes "
                "with; publish the module or its state dict, and not only its parameters"
            )


def _companions(model: torch.nn.Module, known: Mapping[str, Form]) -> set[str]:
    """The scales of weights, and the biases that the model has. A checkpoint may have others, unused."""
    own, whole_of = {ending(name) for name, _ in model.named_parameters()}, _whole_of(model)

    def is_needed(name: str) -> bool:
        *_, part, kind = ["", *name.split(".")]
        is_bias = kind.endswith("bias") and not own.isdisjoint({(part, kind), (whole_of.get(part), kind)})
        return is_bias or kind.startswith("weight_scale")

    return set(filter(is_needed, known))


def _whole_of(model: torch.nn.Module) -> dict[str, str]:
    groups = getattr(model, "packed_modules_mapping", {})
    return {part: whole for whole, parts in groups.items() for part in parts}


def _fused(model: torch.nn.Module, known: Iterable[str]) -> Iterator[tuple[str, str]]:
    """The tensors that are parts of a fused parameter, each with a name for that."""
    whole_of = _whole_of(model)
    for name in known:
        *path, part, kind = ["", *name.split(".")]
        if expert := EXPERT.match(name):
            yield name, f"{expert[1]}.{kind}"
        elif part in whole_of:
            yield name, ".".join([*path, whole_of[part], kind])


def _is_part(model: torch.nn.Module, name: str, frozen: list[str]) -> bool:
    """Whether a frozen tensor is in a fused parameter that isn't frozen as a whole."""
    return any(not is_within(whole.lstrip("."), frozen) for _, whole in _fused(model, [name]))


def head_from_embedding(
    model: torch.nn.Module, config: ModelConfig, info: reshard.Info, known: Mapping[str, Form]
) -> dict[str, str]:
    """{head: embedding}, if the version ties them by leaving the head out, and the model has its own.

    vLLM unties a tied checkpoint that stores its head too, and can't tie it again across pipeline stages.
    Some of its models, such as GLM4-MoE, never tie them.
    """
    head = next((name for name in known if ending(name) == HEAD), "")
    if head and config.word_embeddings_untied_by_checkpoint:
        shape = known[head].shape
    elif says_tied(config) and _is_unshared(model, head := ".".join(HEAD)):
        shape = (config.get_vocab_size(), config.get_hidden_size())
    else:
        return {}
    has_own = HEAD in {ending(name) for name, _ in model.named_parameters()}
    if not has_own or any(ending(name) == HEAD for name in info.tensors):
        return {}
    embedding = embedding_for(info, head, shape)
    return {} if embedding is None else {head: embedding.name}


def _is_unshared(model: torch.nn.Module, name: str) -> bool:
    parameters = dict(model.named_parameters(remove_duplicate=False))
    return sum(it is parameters.get(name) for it in parameters.values()) == 1
