"""The base model that an adapter's checkpoint leaves out. A worker has its own, so it must not change."""

from __future__ import annotations

from collections.abc import Collection

import torch
from torch.nn import Module

from reshard import InvalidArgument

from . import _names
from ._adapters import Adapters
from ._state import Scan
from ._values import is_direct

#: About this many elements of each tensor are compared. A publish must not take longer with a larger base.
SAMPLED_ELEMENTS = 1024
ADVICE = 'freeze it, list its module in modules_to_save, or use names="module" or merge_lora=True'


def trained_keys(model: Module) -> set[str]:
    """The keys of what a step of training changes. A state dict's own tensors may have been detached."""
    keys: set[str] = set()
    for path, module in model.named_modules(remove_duplicate=False):
        for name, parameter in module._parameters.items():
            if parameter is not None and parameter.requires_grad:
                # One of FSDP1's flat parameters stands for several.
                keys.update(_names.state_key(f"{path}.{it}") for it in getattr(parameter, "_fqns", [name]))
        if module.training and vars(module).get("track_running_stats"):
            keys.update(_names.key_prefix(path) + it for it in module._buffers)
    return keys


class BaseWatch:
    """Notices the changes that no gradient announces, such as those of a buffer or of a moving average."""

    def __init__(self) -> None:
        self._samples: dict[tuple[str, torch.Size, torch.dtype], bytes] = {}

    def check(self, scan: Scan, published: Collection[int]) -> None:
        """Refuse a scan whose other tensors than those at these positions differ from their first sight."""
        if not scan.adapters:
            return
        # To merge the adapter, as for generating, changes these, and to take it out again rounds them.
        merged_into = Adapters(scan.live).adapted_layers(scan.adapters)
        changing = {it[2] for it in scan.fingerprint if it[0].rpartition(".")[0] in merged_into}
        changing |= {scan.fingerprint[at][2] for at in published}
        for (key, _, address, *_), tensor in zip(scan.fingerprint, scan.tensors, strict=True):
            if address in changing or not is_direct(tensor):
                continue
            sample = _sample(tensor)
            if self._samples.setdefault((key, tensor.shape, tensor.dtype), sample) != sample:
                raise InvalidArgument(
                    f"tensor {key!r} has changed since the Publisher was made, but the adapter's checkpoint "
                    f"leaves it out; {ADVICE}"
                )


def _sample(tensor: torch.Tensor) -> bytes:
    along_axis = round(SAMPLED_ELEMENTS ** (1 / max(tensor.ndim, 1)))
    spread = tensor.detach()[tuple(slice(None, None, it // along_axis or 1) for it in tensor.shape)]
    copy = spread.clone(memory_format=torch.contiguous_format).cpu()
    return copy.view(-1).view(torch.uint8).numpy().tobytes()
