"""The tensors of a version, and those of the checkpoint that an engine started with."""

from __future__ import annotations

import contextlib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import huggingface_hub
import safetensors

import reshard

#: How the dtypes start of tensors that no quantisation has packed into another shape.
UNPACKED = ("f64", "f32", "f16", "bf16", "f8")


@dataclass(frozen=True)
class Form:
    shape: tuple[int, ...]
    #: A trainer may have the same tensor in another.
    dtype: str = field(compare=False)

    @property
    def is_unpacked(self) -> bool:
        return self.dtype.startswith(UNPACKED)


def forms_of(info: reshard.Info) -> dict[str, Form]:
    return {it.name: Form(it.shape, it.dtype) for it in info.tensors.values()}


def tensors_of(info: reshard.Info) -> dict[str, tuple[str, tuple[int, ...], str | None]]:
    return {it.name: (it.dtype, it.shape, it.alias_of) for it in info.tensors.values()}


def folder_of(checkpoint: str, revision: str | None) -> Path:
    """Where this host has the files of a folder or a model of the hub, if it has any."""
    if not (folder := Path(checkpoint)).is_dir():
        cached = huggingface_hub.try_to_load_from_cache(checkpoint, "config.json", None, revision)
        folder = Path(cached).parent if isinstance(cached, str) else folder
    return folder


def files_of(checkpoint: str, revision: str | None) -> list[Path]:
    """The files of weights that this host has."""
    return list(folder_of(checkpoint, revision).glob("*.safetensors"))


def forms_in(checkpoint: str, revision: str | None) -> dict[str, Form]:
    """The tensors of a folder or a model of the hub, as far as its files are on this host."""
    forms = {}
    # A name that is neither a folder nor the hub's, or a file that is being written again, tells nothing.
    with contextlib.suppress(OSError, ValueError, safetensors.SafetensorError):
        for path in files_of(checkpoint, revision):
            with safetensors.safe_open(path, "pt") as file:
                for name in file.keys():  # noqa: SIM118
                    tensor = file.get_slice(name)
                    forms[name] = Form(tuple(tensor.get_shape()), tensor.get_dtype().lower())
    return forms


def quantisation_of(config: Any) -> object:
    """The `quantization_config` of the engine's checkpoint. One that is quantised online has none."""
    found = (getattr(it, "quantization_config", None) for it in (config.hf_config, config.hf_text_config))
    return next(filter(None, found), None)


def check_form(name: str, ours: Form, theirs: Form, version: int) -> None:
    if ours.is_unpacked == theirs.is_unpacked and _squeezed(ours.shape) != _squeezed(theirs.shape):
        raise reshard.InvalidArgument(
            f"version {version} is of another model: tensor {name!r} has the shape {theirs.shape}, "
            f"and the engine's has {ours.shape}"
        )


def ending(name: str) -> tuple[str, ...]:
    """An engine's names often start otherwise than a checkpoint's, so only the ends are compared."""
    return tuple(it for it in name.split(".") if it != "base_layer")[-2:]


def _squeezed(shape: tuple[int, ...]) -> list[int]:
    return [length for length in shape if length != 1]
