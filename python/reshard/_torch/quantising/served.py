"""The format that an engine serves: what to tell a trainer, and whether a version has it."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Protocol

import torch

from reshard import InvalidArgument

from .scheme import Scheme, is_matrix, layer_of, scheme_of

#: How dtypes' names start, in reshard and, in capitals, in safetensors.
FP8, PLAIN, EXPONENTS = ("f8_e4", "f8_e5"), ("f32", "f16", "bf16"), ("u8", "f8_e8m0")
ADVICE = "give the Publisher the `quantization_config` of the engine's checkpoint as quantize="


class Stored(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> str: ...


def wanted(config: object, checkpoint: Mapping[str, Stored]) -> dict[str, Any]:
    """The `quantize` that gives the engine's format. A config may not list all that stays plain."""
    matrices = {name: it for name, it in checkpoint.items() if is_matrix(name, it.shape)}
    return scheme_of(config).without({layer_of(name) for name, it in matrices.items() if it.dtype in PLAIN})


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
    try:
        scheme = scheme_of(config)
    except InvalidArgument:
        # The trainer has made this format by itself, so only the checkpoint and the loaders can judge it.
        return
    if not (quantised or checkpoint):
        raise InvalidArgument(f"version {version} has no FP8 weights, which the engine serves; {ADVICE}")
    for name in quantised:
        if name + scheme.suffix in checkpoint or name not in checkpoint:
            _check_scales(scheme, name, checkpoint, tensors, version)


def check_cast(name: str, given: torch.dtype, parameter: torch.dtype) -> None:
    """Refuse a matrix that a loader would round to FP8 with no scale."""
    if parameter.is_floating_point and parameter.itemsize == 1 < given.itemsize:
        raise InvalidArgument(f"the version has {name!r} as {given}, and the engine as {parameter}; {ADVICE}")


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
