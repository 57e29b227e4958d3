"""What a checkpoint's `quantization_config` says: which matrices are quantised, and in which blocks."""

from __future__ import annotations

import contextlib
import json
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import torch

from reshard import InvalidArgument
from reshard._arguments import refuse

Quantize: TypeAlias = str | Mapping[str, Any]

COMPRESSED = "compressed-tensors"
#: A layer's matrix, or the stacked matrices of all its experts.
MATRIX, STACK = re.compile(r"(.*\.)?weight"), re.compile(r"(.*\.)?experts\.\w+(\.weight)?")
#: Embeddings, heads and the routers of experts, which engines keep plain though few configs list them.
NEVER = re.compile(
    r"(^|\.)(\w*emb\w*|wte|wpe|lm_head|score|classifier|(gate|\w*router)(\..*)?|shared_experts?_gate)$"
)
#: An MTP layer's projection of its two inputs, and its head. Most engines build them plain in any format.
OF_A_DRAFT = re.compile(r"(^|\.)(eh_proj|mtp\.fc|shared_head\.head)$")
MX_BLOCK = (1, 32)
#: With DeepGEMM, engines quantise a block again unless its scale is a power of two.
IN_POWERS_OF_TWO, DEEP_GEMMS_BLOCK = {"scale_fmt": "ue8m0"}, (128, 128)


class Codes(NamedTuple):
    """The form of a quantised weight's elements."""

    name: str
    #: That of its words, which have so many codes each.
    dtype: torch.dtype
    per_word: int
    #: What follows the weight's name in that of the codes, and in that of any third tensor.
    suffix: str
    extra: str | None = None


E4M3 = Codes("FP8", torch.float8_e4m3fn, 1, "")
MXFP4 = Codes("MXFP4", torch.uint8, 2, "_packed")
NVFP4 = Codes("NVFP4", torch.uint8, 2, "_packed", "_global_scale")
INT4 = Codes("INT4", torch.int32, 8, "_packed", "_shape")


def _compressed(file_format: str, weights: dict[str, Any], inputs: dict[str, Any] | None) -> dict[str, Any]:
    fp8 = {"num_bits": 8, "type": "float", "symmetric": True}
    group = {
        "targets": ["Linear"],
        "format": file_format,
        "weights": fp8 | weights | {"dynamic": False},
        "input_activations": inputs and fp8 | inputs | {"dynamic": True},
    }
    return {
        "quant_method": COMPRESSED,
        "format": file_format,
        "quantization_status": "compressed",
        "config_groups": {"group_0": group},
    }


_MX = {"strategy": "group", "group_size": MX_BLOCK[1], "scale_dtype": "torch.uint8"}
_NV = {"strategy": "tensor_group", "group_size": 16, "scale_dtype": "torch.float8_e4m3fn"}
_FOUR_BITS = {"num_bits": 4}
PRESETS: dict[str, dict[str, Any]] = {
    "fp8-block": {
        "quant_method": "fp8",
        "fmt": "e4m3",
        "activation_scheme": "dynamic",
        "weight_block_size": [128, 128],
        **IN_POWERS_OF_TWO,
    },
    "fp8-channel": _compressed("float-quantized", {"strategy": "channel"}, {"strategy": "token"}),
    "mxfp8": _compressed("mxfp8-quantized", _MX, _MX),
    "mxfp4": _compressed("mxfp4-pack-quantized", _FOUR_BITS | _MX, None),
    "nvfp4": _compressed("nvfp4-pack-quantized", _FOUR_BITS | _NV, None),
    "int4": _compressed(
        "pack-quantized", _FOUR_BITS | {"type": "int", "strategy": "group", "group_size": 128}, None
    ),
}

#: The same codes and scales as `fp8-block` has, with the scales named `weight_scale`.
COMPRESSED_BLOCKS = IN_POWERS_OF_TWO | _compressed(
    "float-quantized",
    {"strategy": "block", "block_structure": [128, 128]},
    {"strategy": "group", "group_size": 128},
)


class Served(dict[str, Any]):
    """An engine's config, which no caller has given. A source that is quantised already is left alone."""


class Scheme(NamedTuple):
    config: dict[str, Any]
    #: The rows and the columns that share a scale. None stands for all columns.
    block: tuple[int, int | None]
    #: What follows a weight's name in that of its scales.
    suffix: str
    #: Scales in u8 are the biased exponents of powers of two. None stands for the weight's own dtype.
    scale_dtype: torch.dtype | None
    in_powers_of_two: bool
    #: The config's key for the layers that stay plain.
    ignore_key: str
    #: The layers that may be quantised, or None for all.
    targets: list[str] | None = None
    codes: Codes = E4M3
    is_served: bool = False
    #: Whether reshard chooses the layers, since no checkpoint has.
    is_preset: bool = False
    #: Whether the config is as a checkpoint's file has it, with a list of the layers that are plain there.
    lists_its_layers: bool = False

    @property
    def is_ours_to_choose(self) -> bool:
        """Whether no checkpoint and no engine has said which layers stay plain."""
        return not (self.lists_its_layers or self.is_served)

    @property
    def is_compressed(self) -> bool:
        return bool(self.config["quant_method"] == COMPRESSED)

    def names_of(self, weight: str) -> list[str]:
        """The tensors that take a weight's place."""
        return [weight + it for it in (self.codes.suffix, self.suffix, self.codes.extra) if it is not None]

    def words_of(self, shape: Sequence[int]) -> tuple[int, ...]:
        """The shape of a weight's codes."""
        return (*shape[:-1], shape[-1] // self.codes.per_word)

    def has_form_for(self, shape: Sequence[int]) -> bool:
        """Four bits have none for a stack. They and MXFP8 have no short last block."""
        is_short = bool(shape[-1] % self.block_of(shape)[-1])
        if self.codes == E4M3:
            return not (is_short and self.block == MX_BLOCK)
        return not is_short and len(shape) == 2

    def block_of(self, shape: Sequence[int]) -> tuple[int, ...]:
        rows, columns = self.block
        return (*(1 for _ in shape[2:]), rows, columns or shape[-1])

    def grid_of(self, shape: Sequence[int]) -> tuple[int, ...]:
        """The shape of a weight's scales. The last block of an axis may be short."""
        return tuple(-(-length // step) for length, step in zip(shape, self.block_of(shape), strict=True))

    def chosen(self, matrices: Mapping[str, Sequence[int]]) -> set[str]:
        """Those of some matrices, given with their shapes, that the config has quantised."""
        is_listed = self.lists()
        targets = _Layers(["re:"] if self.targets is None else self.targets)
        return {
            name
            for name, shape in matrices.items()
            if (layer := layer_of(name)) in targets
            and not (is_listed(layer) or NEVER.search(layer))
            and not (self.is_ours_to_choose and OF_A_DRAFT.search(layer))
            and self.has_form_for(shape)
        }

    def lists(self) -> Callable[[str], bool]:
        """Whether any loader finds a layer of some name among the config's plain ones."""
        entries = self.config.get(self.ignore_key) or ()
        layers, patterns = _Layers(entries), Patterns(() if self.is_compressed else entries)
        return lambda layer: layer in layers or layer in patterns

    def without(self, layers: Iterable[str]) -> dict[str, Any]:
        """The config, with these layers among those that stay plain."""
        listed = [*(self.config.get(self.ignore_key) or ()), *sorted(layers)]
        return self.config | {self.ignore_key: list(dict.fromkeys(listed))}


class _Layers:
    """A config's list of layers. An entry is `re:PATTERN`, or a run of a name's dotted parts."""

    def __init__(self, entries: Iterable[str]) -> None:
        self._names = set(entries)
        self._patterns = [re.compile(it[3:]) for it in self._names if it.startswith("re:")]

    def __contains__(self, layer: str) -> bool:
        parts = layer.split(".")
        runs = (parts[start:stop] for stop in range(len(parts) + 1) for start in range(stop))
        return any(it.match(layer) for it in self._patterns) or not self._names.isdisjoint(
            map(".".join, runs)
        )


class Patterns:
    """The list as transformers reads it for `fp8`: patterns for a name's first parts, or its ends.

    Its function compiles a long list anew for each layer, and a trainer may lack it. A test compares them.
    """

    def __init__(self, entries: Iterable[str]) -> None:
        self._ends, valid = tuple(entries), []
        for entry in self._ends:
            with contextlib.suppress(re.error):
                valid.append(re.compile(f"(?:{entry})").pattern)
        self._starts = re.compile(rf"(?:{'|'.join(valid) or '(?!)'})(?:(?<=\.)|(?=\.|$))")

    def __contains__(self, layer: str) -> bool:
        return layer.endswith(self._ends) or bool(self._starts.match(layer))


def is_matrix(name: str, shape: Sequence[int]) -> bool:
    pattern = {2: MATRIX, 3: STACK}.get(len(shape))
    return pattern is not None and bool(pattern.fullmatch(name)) and 0 not in shape


def layer_of(name: str) -> str:
    return name.rpartition(".")[0]


def scheme_of(quantize: object) -> Scheme:
    """Read a preset's name, a `quantization_config`, or transformers' object for one."""
    given = PRESETS.get(quantize) if isinstance(quantize, str) else quantize
    given = to_dict() if (to_dict := getattr(given, "to_dict", None)) else given
    if not isinstance(given, Mapping):
        raise refuse("quantize", f"{', '.join(map(repr, PRESETS))} or a quantization_config", quantize)
    try:
        config = json.loads(json.dumps(dict(given), default=str))
        scheme = _of_compressed(config) if config["quant_method"] == COMPRESSED else _of_fp8(config)
        for layers in (config.get(scheme.ignore_key) or [], scheme.targets or []):
            _require(isinstance(layers, list), f"has {layers!r} in place of a list of layers")
            _Layers(layers)
    except InvalidArgument:
        raise
    except (AttributeError, KeyError, TypeError, ValueError, re.error) as error:
        raise InvalidArgument(f"quantize is no checkpoint's quantization_config: {error!r}") from error
    # Powers of two suit every reader of such blocks, and an engine that is asked says whether it needs them.
    is_open = (
        scheme.block == DEEP_GEMMS_BLOCK and "scale_fmt" not in config and not isinstance(quantize, Served)
    )
    return scheme._replace(
        in_powers_of_two=scheme.in_powers_of_two or is_open,
        is_served=isinstance(quantize, Served),
        is_preset=isinstance(quantize, str),
        lists_its_layers=isinstance(quantize, Mapping) and bool(config.get(scheme.ignore_key)),
    )


def _of_fp8(config: dict[str, Any]) -> Scheme:
    _expect(config, quant_method=("fp8", "mxfp8"), activation_scheme=("dynamic", None), fmt=("e4m3", None))
    _expect(config, scale_fmt=("float", "ue8m0", None), expert_dtype=("fp8", None), store_dtype=("fp8", None))
    _expect(config, modules_to_convert=(None, []), moe_quant_algo=(None,))
    ignore_key = "ignored_layers" if config.get("ignored_layers") else "modules_to_not_convert"
    if config["quant_method"] == "mxfp8":
        _expect(config, weight_block_size=(list(MX_BLOCK), None))
        return Scheme(config, MX_BLOCK, "_scale_inv", torch.uint8, True, ignore_key)
    block = _block(config, "weight_block_size")
    return Scheme(config, block, "_scale_inv", torch.float32, _in_powers(config), ignore_key)


def _of_compressed(config: dict[str, Any]) -> Scheme:
    _expect(config, kv_cache_scheme=(None,), sparsity_config=(None, {}), transform_config=(None, {}))
    _require(len(config["config_groups"]) == 1, "doesn't have exactly one of config_groups")
    (group,) = config["config_groups"].values()
    weights = {"symmetric": True} | group["weights"]
    _expect(weights, num_bits=(8, 4), symmetric=(True,))
    for side in ("input_activations", "output_activations"):
        _require(not group.get(side) or group[side].get("dynamic") is True, f"has static {side}")
    targets = None if "Linear" in group["targets"] else group["targets"]
    if weights["num_bits"] == 4:
        codes, scale_dtype = _four_bits(weights, group.get("format") or config["format"])
        return Scheme(
            config, (1, weights["group_size"]), "_scale", scale_dtype, False, "ignore", targets, codes
        )
    _expect(weights, type=("float",), strategy=("channel", "block", "group"))
    if weights["strategy"] == "group":
        _expect(weights, **{key: (value,) for key, value in _MX.items()})
        return Scheme(config, MX_BLOCK, "_scale", torch.uint8, True, "ignore", targets)
    block = (1, None) if weights["strategy"] == "channel" else _block(weights, "block_structure")
    return Scheme(config, block, "_scale", torch.float32, _in_powers(config), "ignore", targets)


def _four_bits(weights: dict[str, Any], file_format: str) -> tuple[Codes, torch.dtype | None]:
    # An order by groups comes from a calibration, and has a tensor of its own.
    _expect(weights, actorder=(None, False, "weight", "static"), dynamic=(False, None))
    if file_format == "pack-quantized":
        _expect(weights, type=("int",), strategy=("group",), scale_dtype=(None,))
        size = weights["group_size"]
        _require(type(size) is int and size > 0 and not size % INT4.per_word, f"has group_size={size!r}")
        return INT4, None
    forms = {
        "mxfp4-pack-quantized": (MXFP4, _MX, torch.uint8),
        "nvfp4-pack-quantized": (NVFP4, _NV, torch.float8_e4m3fn),
    }
    _require(file_format in forms, f"has four bits in format={file_format!r}")
    codes, wanted, scale_dtype = forms[file_format]
    _expect(weights, type=("float",), strategy=(wanted["strategy"],), group_size=(wanted["group_size"],))
    _expect(weights, scale_dtype=(wanted["scale_dtype"], None))
    return codes, scale_dtype


def _in_powers(config: dict[str, Any]) -> bool:
    return IN_POWERS_OF_TWO.items() <= config.items()


def _block(settings: Mapping[str, Any], key: str) -> tuple[int, int]:
    block = settings.get(key) or []
    _require(
        len(block) == 2 and all(type(it) is int and it > 0 for it in block), f"has {key}={block or None}"
    )
    return block[0], block[1]


def _expect(settings: Mapping[str, Any], **allowed: tuple[object, ...]) -> None:
    for key, values in allowed.items():
        _require(settings.get(key) in values, f"has {key}={settings.get(key)!r}")


def _require(holds: bool, problem: str) -> None:
    if not holds:
        raise InvalidArgument(
            f"reshard can't quantise for a quantization_config that {problem}. It makes FP8 (e4m3) weights "
            "with a scale for each block or channel, MXFP8, MXFP4, NVFP4 and symmetric INT4 in groups, for "
            "activations that are plain or scaled dynamically"
        )
