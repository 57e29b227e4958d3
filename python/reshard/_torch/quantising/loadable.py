"""Which matrices of a transformers model its loaders take with scales. All others stay plain.

A loader that doesn't expect a weight's scales takes the FP8 codes for the weight, and says nothing.
"""

from __future__ import annotations

import re
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence, Set
from typing import TypeAlias

from reshard import InvalidArgument
from reshard._torch.hf.pretrained import Family, beside_the_language_model
from reshard._torch.tensors.state import Entry, Origin, Scan

from .loader import Loader
from .scheme import (
    COMPRESSED,
    COMPRESSED_BLOCKS,
    E4M3,
    MATRIX,
    MX_BLOCK,
    NEVER,
    NVFP4,
    Scheme,
    is_matrix,
    layer_of,
    scheme_of,
)

Origins: TypeAlias = Mapping[str, Sequence[Origin]]

#: A layer of one of a model's repeated blocks. Heads, poolers and projectors are outside those.
IN_A_BLOCK = re.compile(r"\.\d+\.")
ONE_EXPERT = re.compile(r"(.*experts)\.(expert_)?\d+\..*")
#: The layers that engines join into one, which is either quantised or plain, by its usual name.
JOINED = {
    "qkv_proj": ("q_proj", "k_proj", "v_proj", "qkv"),
    "query_key_value": ("query", "key", "value"),
    "wqkv": ("wq", "wk", "wv", "weights_proj"),
    "gate_up_proj": ("gate_proj", "up_proj"),
    "w13": ("w1", "w3"),
    "fused_qkv_a_proj": ("q_a_proj", "kv_a_proj_with_mqa"),
    "fused_wqa_wkv": ("wq_a", "wkv"),
    "in_proj_qkvz": ("in_proj_qkv", "in_proj_z"),
    "in_proj_ba": ("in_proj_a", "in_proj_b"),
}
#: By `quant_method`, the families whose conversions transformers can't run on a quantised checkpoint.
CLOSED_FAMILIES = {
    "fp8": {"ernie4_5_vl_moe", "hrm_text", "inkling_mm_model", "qianfan_ocr", "unlimited_ocr"}
    | {"molmo2", "molmo2_text", "molmo3", "molmo3_text"},
    COMPRESSED: {"ernie4_5_vl_moe", "llama4", "llama4_text"},
}
#: Likewise, those of which vLLM or SGLang makes another model. Each builds some layers plain, or quantised,
#: whatever the config lists, and the other or transformers doesn't.
_MISREAD = {"blip-2", "gpt_bigcode", "gpt_oss", "hrm_text"}
MISREAD_FAMILIES = {"fp8": _MISREAD | {"llama4_text", "minicpm3", "zaya"}, COMPRESSED: _MISREAD}
#: transformers fails on these families' exports in some formats, though engines may not. The sweep checks
#: both directions. The first use a layer's `weight` outside that layer, where four bits have none.
_PACKED = {"falcon", "falcon_mamba", "kosmos-2", "longt5", "mamba", "modernbert-decoder", "mt5", "nanochat"}
_PACKED |= {
    "pi05",
    "pix2struct",
    "recurrent_gemma",
    "rwkv",
    "switch_transformers",
    "t5",
    "udop",
    "umt5",
    "xlstm",
}
#: It can't dequantise a matrix that it cuts as it loads, or compute with one that it keeps in f32.
_CUT, _IN_F32 = {"inkling_mm_model", "qianfan_ocr", "unlimited_ocr"}, {"hy_v4", "hy_v4_vl"}
NOT_OPENED = {
    "fp8": {"nemotron_h", "nemotron_h_omni", "switch_transformers"},
    "float-quantized": {"ctrl", *_CUT, *_IN_F32},
    "mxfp8-quantized": {"ctrl", *_CUT},
    "mxfp4-pack-quantized": {"ctrl", *_PACKED},
    "nvfp4-pack-quantized": {"ctrl", *_PACKED},
    "pack-quantized": {"ctrl", *_PACKED, *_IN_F32},
}
#: SGLang reads these with its loader for Llama, which drops every tensor that is called `weight_scale_inv`.
LOADED_AS_LLAMA = {"llama", "ministral3", "mistral", "mistral3", "phi3", "llava", "voxtral"}
#: Those whose code for transformers comes with their checkpoints.
LOADED_AS_LLAMA |= {"internlm3", "iquestcoder", "llava_llama", "llava_mistral", "minicpmv", "TeleFLM"}
LOADED_AS_LLAMA |= {"nemotron_labs_diffusion"}
#: In any other family's FP8 checkpoint, transformers renames the tensors that are called `scale`.
KEEPS_ITS_SCALES = "inkling2"
#: T5Gemma 2's vision layers. transformers 5.18 gives their scales names in the text model, and drops them.
LOSES_ITS_SCALES = re.compile(r"(^|\.)encoder\.vision_tower\.encoder\.layers\.")
_FIRST_JOINED = {name: names[0] for names in JOINED.values() for name in names}


def joined(layer: str) -> str:
    """A name that is the same for the layers which an engine makes one of."""
    if experts := ONE_EXPERT.fullmatch(layer):
        return experts[1]
    parent, dot, own = layer.rpartition(".")
    return parent + dot + _FIRST_JOINED.get(own, own)


def loses_all_scales(scheme: Scheme, family: Family | None) -> bool:
    """Whether SGLang would read none of the scales of such a checkpoint."""
    return family is not None and family.name in LOADED_AS_LLAMA and scheme.suffix == "_scale_inv"


def for_family(scheme: Scheme, family: Family | None) -> Scheme:
    """A preset in the form that all loaders read rightly for this family. A caller's config has its own."""
    if scheme.is_preset and loses_all_scales(scheme, family):
        return scheme_of(COMPRESSED_BLOCKS)._replace(is_preset=True)
    return scheme


def check_family(scheme: Scheme, family: str, names: Iterable[str]) -> None:
    """Refuse a model whose export transformers would misread, or can't open, whichever layers stay plain."""
    method = scheme.config["quant_method"]
    if scheme.is_preset and family in CLOSED_FAMILIES[method]:
        raise InvalidArgument(
            f"transformers opens no checkpoint of model_type={family!r} with quant_method={method!r}; use a "
            "preset with another method, or the quantization_config of a checkpoint that your engine serves"
        )
    if scheme.is_preset and family in MISREAD_FAMILIES[method]:
        raise InvalidArgument(
            f"vLLM or SGLang would load model_type={family!r} in this preset as another model; give the "
            "quantization_config of a checkpoint that your engine serves, or let the engine quantise online"
        )
    scale = next((it for it in names if ".scale" in it), None)
    if scale is not None and method != COMPRESSED and not family.startswith(KEEPS_ITS_SCALES):
        raise InvalidArgument(
            f"with quant_method={method!r}, transformers takes {scale!r} for a weight's scale, and drops it; "
            "use quantize='fp8-channel'"
        )


def does_not_open(scheme: Scheme, family: Family | None) -> bool:
    """Whether transformers fails on such an export, either dequantised or by default."""
    form = scheme.config.get("format") if scheme.is_compressed else scheme.config["quant_method"]
    return family is not None and family.name in NOT_OPENED.get(str(form), ())


def check_one_part(layers: Iterable[str]) -> None:
    """Refuse to quantise these layers of a model with towers, if they may not all be its language model's."""
    parts = sorted({it[: found.start()] for it in layers if (found := IN_A_BLOCK.search(it))})
    if len(parts) > 1:
        raise InvalidArgument(
            f"engines misread a quantised tower for images or sound, and the source doesn't tell which of "
            f"{parts} is the language model; publish transformers' model itself, or give as quantize a "
            "quantization_config, as a dict, that lists the towers among its plain layers"
        )


def unloadable(scheme: Scheme, scan: Scan, entries: Mapping[str, Entry], loader: Loader) -> list[str]:
    """The `joined` names of this rank's layers that aren't known to load in this scheme."""
    origins = loader.origins_in(scan, entries)
    spared: Set[str] = set()
    if scheme.is_ours_to_choose:
        # Engines build the towers for images and sound plain, or quantised, as each family's code has it.
        # Only a plain one loads in both cases.
        spared = beside_the_language_model(scan.keyed_by) | loader.beside

    def loads(name: str, entry: Entry) -> bool:
        shape, sources = entry.locals[0].cut.shape, origins.get(name) or [Origin(name)]
        return not is_matrix(name, shape) or (
            all(_loads(scheme, name, shape, it) for it in sources)
            and not (
                scheme.is_ours_to_choose and any(_loses_scales(scheme, name, it, loader) for it in sources)
            )
            and spared.isdisjoint([*(scan.key(at) for at, _ in entry.locals), *(it.key for it in sources)])
        )

    plain = {name for name, entry in entries.items() if not loads(name, entry)}
    # A config lists a layer's experts as one, so they all stay plain if one of their matrices does.
    shapes = {name: it.locals[0].cut.shape for name, it in entries.items() if ONE_EXPERT.fullmatch(name)}
    experts = {name: shape for name, shape in shapes.items() if is_matrix(name, shape)}
    return sorted({joined(layer_of(name)) for name in plain | (experts.keys() - scheme.chosen(experts))})


def misread(
    scheme: Scheme, origins: Origins, names: Iterable[str], quantised: Collection[str], loader: Loader
) -> list[str]:
    """One of this rank's tensors that transformers would lose or misread in an export, if it has any.

    In a checkpoint of four bits, it joins or cuts only packed weights, and drops their second scale in NVFP4.
    """
    found = {
        name
        for name in quantised
        if any(_loses_scales(scheme, name, it, loader) for it in origins.get(name) or [Origin(name)])
    }
    if scheme.codes != E4M3:
        converted = {name for name, sources in origins.items() if not all(it.is_whole for it in sources)}
        converted.update(filter(ONE_EXPERT.fullmatch, names))
        found.update(it for it in converted if scheme.codes == NVFP4 or it not in quantised)
    return sorted(found)[:1]


def _loses_scales(scheme: Scheme, name: str, origin: Origin, loader: Loader) -> bool:
    """Whether transformers wouldn't bring this matrix and its scales together, though an engine may."""
    if origin.key in loader.unquantised:
        return True
    if not scheme.is_compressed:
        return bool(LOSES_ITS_SCALES.search(name))
    # It joins no experts in MXFP8, and misses the parts of a layer whose own name ends like a weight's.
    is_joined = not origin.is_whole and (scheme.codes, scheme.block) == (E4M3, MX_BLOCK)
    return is_joined or layer_of(name).endswith("weight")


def _loads(scheme: Scheme, name: str, shape: Sequence[int], origin: Origin) -> bool:
    if len(shape) == 3:
        # Not all loaders take a stack's scales, so it needs a config which says that a checkpoint has them.
        return scheme.lists_its_layers and origin.is_whole and origin.has_inputs_last
    # Loading may cut, join or permute a weight. It does the same to the scales only for experts.
    keeps_scales = origin.is_whole or bool(ONE_EXPERT.fullmatch(name))
    if not keeps_scales or origin.is_shared or NEVER.search(layer_of(origin.key)):
        return False
    return not scheme.is_preset or (bool(IN_A_BLOCK.search(layer_of(name))) and _fills_blocks(scheme, shape))


def _fills_blocks(scheme: Scheme, shape: Sequence[int]) -> bool:
    """transformers takes all of a matrix's blocks to be of one size, and engines join only whole blocks."""
    block = scheme.block_of(shape)
    are_equal = all(length < step or length % step == 0 for length, step in zip(shape, block, strict=True))
    return are_equal and not (shape[0] < block[0] and shape[1] >= block[1])


def names_of_layers(scheme: Scheme, origins: Origins, plain: Mapping[str, Sequence[int]]) -> Iterator[str]:
    """All that loaders call these plain weights' layers. They compare the config with their own modules."""
    for name, shape in plain.items():
        for key in {name, *(it.key for it in origins.get(name, ()))}:
            if not (is_matrix(key, shape) or (len(shape) == 3 and MATRIX.fullmatch(key))):
                continue
            yield layer_of(key)
            if (experts := _experts(key, shape)) is not None:
                yield experts
                if scheme.config["quant_method"] == COMPRESSED:
                    # vLLM looks for each expert's own layers, and puts no prefix of its own into a pattern.
                    start = found.start() if (found := IN_A_BLOCK.search(experts)) else 0
                    yield rf"re:.*{re.escape(experts[start:])}\..*"
                    # It may call their module `mlp`, whatever the checkpoint does.
                    yield from [rf"re:.*{re.escape(found[0])}mlp\.experts\..*"] if found else []


def _experts(name: str, shape: Sequence[int]) -> str | None:
    """What engines call the module that has this weight, if it is an expert's or a stack of experts'."""
    if found := re.fullmatch(r"(.*\.experts)\..*", name):
        return found[1]
    found = re.fullmatch(r"(.*moe)\.\w+\.weight", name)
    return f"{found[1]}.experts" if found and len(shape) == 3 else None
