"""The format that an engine serves: what to tell a trainer, and whether a version has it."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Protocol

import torch

from reshard import InvalidArgument
from reshard._torch.streams.slices import Reads

from .scheme import E4M3, IN_POWERS_OF_TWO, INT4, Scheme, is_matrix, layer_of, scheme_of

#: How dtypes' names start, in reshard and, in capitals, in safetensors.
FP8, PLAIN, EXPONENTS = ("f8_e4", "f8_e5"), ("f32", "f16", "bf16"), ("u8", "f8_e8m0")
#: What follows a weight's name in that of its scales.
SUFFIXES = ("_scale", "_scale_inv")
ADVICE = "give the Publisher the `quantization_config` of the engine's checkpoint as quantize="


class Stored(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> str: ...


def wanted(config: object, checkpoint: Mapping[str, Stored], *, requantises: bool) -> dict[str, Any]:
    """The `quantize` that gives the engine's format. A config may not list all that stays plain.

    An engine that `requantises` rounds each block again, unless its scale is a power of two.
    """
    matrices = {name: it for name, it in checkpoint.items() if is_matrix(name, it.shape)}
    scheme = scheme_of(config)
    found = scheme.without({layer_of(name) for name, it in matrices.items() if it.dtype in PLAIN})
    return found | IN_POWERS_OF_TWO if requantises and scheme.block[0] > 1 else found


def check_format(
    config: object, checkpoint: Mapping[str, Stored], tensors: Mapping[str, Stored], version: int
) -> None:
    """Refuse a version that is quantised otherwise. Loaders would cast its weights, and cut its scales.

    `config` is the engine's `quantization_config`, or None. `checkpoint` has what is known of its tensors.
    """
    matrices = {name: it for name, it in tensors.items() if is_matrix(name, it.shape)}
    quantised = [name for name, it in matrices.items() if it.dtype.startswith(FP8)]
    if not config and (spare := next((it for it in quantised if it not in checkpoint), None)):
        raise _unlike(version, spare, matrices[spare].dtype, "plain weights", "publish without quantize=")
    for name in (it for it in matrices if it in checkpoint):
        theirs, ours = matrices[name].dtype, checkpoint[name].dtype
        if theirs != ours and (theirs.startswith(FP8) or ours.startswith(FP8)):
            raise _unlike(version, name, theirs, ours, ADVICE if config else "publish without quantize=")
    packed = [it.removesuffix(INT4.suffix) for it in tensors if it.endswith(".weight" + INT4.suffix)]
    _check_packing(config, checkpoint, tensors, packed, version)
    try:
        scheme = scheme_of(config)
    except InvalidArgument:
        # The trainer has made this format by itself, so only the checkpoint and the loaders can judge it.
        return
    if not ((quantised if scheme.codes == E4M3 else packed) or checkpoint):
        raise InvalidArgument(
            f"version {version} has no {scheme.codes.name} weights, which the engine serves; {ADVICE}"
        )
    for name in packed:
        _check_four_bits(scheme, name, tensors, version)
    for name in quantised:
        if name + scheme.suffix in checkpoint or name not in checkpoint:
            _check_scales(scheme, name, checkpoint, tensors, version)


def check_loaded(tensors: Mapping[str, Stored], reads: Mapping[str, Reads], whose: str) -> None:
    """Refuse tensors of which the engine's loaders would make another model, though they raise nothing.

    `reads` has what they do with each. They may do anything with one that it lacks.
    """

    def is_read(name: str) -> bool:
        return name not in reads or reads[name].is_whole or bool(reads[name].boxes)

    for name, tensor in tensors.items():
        if "scale" in name.rpartition(".")[2] or not is_read(name):
            continue
        if tensor.dtype.startswith(FP8) or name.endswith(INT4.suffix):
            for scales in (name.removesuffix(INT4.suffix) + it for it in SUFFIXES):
                if scales in tensors and not is_read(scales):
                    raise InvalidArgument(
                        f"the engine takes the codes of {name!r} in {whose} for weights, and drops their "
                        "scales; publish with that layer among those that the quantization_config leaves "
                        "plain, or with quantize='fp8-channel', and start the engine from that export"
                    )
        elif tensor.dtype in (*PLAIN, "f64") and name in reads:
            for dtype in (it for it in reads[name].dtypes if it.is_floating_point and it.itemsize == 1):
                raise InvalidArgument(
                    f"the engine rounds {name!r}, which is {tensor.dtype} in {whose}, to {dtype} with no "
                    f"scales; {ADVICE}, which must list each plain layer by the engine's name for it"
                )


def _check_packing(
    config: object,
    checkpoint: Mapping[str, Stored],
    tensors: Mapping[str, Stored],
    packed: list[str],
    version: int,
) -> None:
    """Refuse a layer that is packed on one side only."""
    advice = ADVICE if config else "publish without quantize="
    for name in packed:
        if name in checkpoint or not (config or name + INT4.suffix in checkpoint):
            raise _unlike(
                version,
                name,
                "four bits",
                checkpoint[name].dtype if name in checkpoint else "plain weights",
                advice,
            )
    for name in (it for it in tensors if it + INT4.suffix in checkpoint):
        raise _unlike(version, name, tensors[name].dtype, "four bits", advice)


def _check_four_bits(scheme: Scheme, weight: str, tensors: Mapping[str, Stored], version: int) -> None:
    """The formats differ in their words, in how many scales those have, and in the scales' kind."""
    words, scales = tensors[weight + INT4.suffix], tensors.get(weight + scheme.suffix)
    shape = (*words.shape[:-1], words.shape[-1] * scheme.codes.per_word)
    kinds = {None: PLAIN, torch.uint8: EXPONENTS}.get(scheme.scale_dtype, ("f8_e4m3",))
    is_alike = scheme.codes != E4M3 and words.dtype == ("i32" if scheme.codes == INT4 else "u8")
    if not (is_alike and scales and scales.shape == scheme.grid_of(shape) and scales.dtype in kinds):
        theirs = (
            f"{list(words.shape)} words of {words.dtype} with {list(scales.shape) if scales else 'no'} scales"
        )
        raise _unlike(version, weight, theirs, f"{scheme.codes.name} in blocks of {scheme.block}", ADVICE)


def _check_scales(
    scheme: Scheme, weight: str, checkpoint: Mapping[str, Stored], tensors: Mapping[str, Stored], version: int
) -> None:
    def described(shape: tuple[int, ...], are_exponents: bool) -> str:
        return f"{[it for it in shape if it != 1] or [1]} {'exponents' if are_exponents else 'floats'}"

    name = weight + scheme.suffix
    ours = described(scheme.grid_of(tensors[weight].shape), scheme.scale_dtype == torch.uint8)
    if (known := checkpoint.get(name)) is not None:
        ours = described(known.shape, known.dtype in EXPONENTS)
    scales = tensors.get(name)
    theirs = "nothing" if scales is None else described(scales.shape, scales.dtype in EXPONENTS)
    if theirs != ours:
        raise _unlike(version, name, theirs, ours, ADVICE)


def _unlike(version: int, name: str, theirs: str, ours: str, advice: str) -> InvalidArgument:
    return InvalidArgument(
        f"version {version} isn't in the engine's format: it has {theirs} for {name!r}, where the engine "
        f"takes {ours}; {advice}"
    )
