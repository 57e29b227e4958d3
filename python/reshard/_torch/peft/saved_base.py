"""Samples of a checkpoint whose files are on this host."""

from __future__ import annotations

import contextlib
import json
from pathlib import Path

import safetensors

from reshard._engines.forms import folder_of

from .sampled import Sample, Samples

WEIGHTS = "model.safetensors"
#: As safetensors calls the dtypes that can be compared.
COMPARABLE = ("F64", "F32", "BF16", "F16", "I64")


def saved_like(samples: Samples, checkpoint: str, revision: str | None) -> Samples:
    """The checkpoint's values at the same points, for the tensors that it has as they are."""
    found = {}
    names = {it: it for it in samples} | {it.saved_as: name for name, it in samples.items() if it.saved_as}
    # A name that is neither a folder nor the hub's, or a file that is being written again, tells nothing.
    with contextlib.suppress(OSError, ValueError, LookupError, RuntimeError, safetensors.SafetensorError):
        for path in _files(folder_of(checkpoint, revision)):
            with safetensors.safe_open(path, "pt") as file:
                for key in names.keys() & file.keys():
                    tensor, (shape, points, *_) = file.get_slice(key), samples[names[key]]
                    if tensor.get_dtype() in COMPARABLE and tuple(tensor.get_shape()) == shape:
                        found[names[key]] = Sample(shape, {it: tensor[it].item() for it in points})
    return found


def _files(folder: Path) -> list[Path]:
    """Those that `from_pretrained` takes. The folder may have others, of another variant or an adapter."""
    if (folder / WEIGHTS).exists():
        return [folder / WEIGHTS]
    index = json.loads((folder / f"{WEIGHTS}.index.json").read_bytes())
    return [folder / it for it in set(index["weight_map"].values())]
