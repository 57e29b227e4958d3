"""The base model that an adapter's checkpoint leaves out. A worker has its own, so it must not change."""

from __future__ import annotations

from collections.abc import Collection
from typing import TypeAlias
from weakref import WeakKeyDictionary

import torch
from torch.nn import Module

from reshard import InvalidArgument
from reshard._torch.tensors import names as _names
from reshard._torch.tensors.state import Scan
from reshard._torch.tensors.values import is_direct

from .adapters import Adapters

#: About this many elements of each tensor are compared. A publish must not take longer with a larger base.
SAMPLED_ELEMENTS = 1024
ADVICE = 'freeze it, list its module in modules_to_save, or use names="module" or merge_lora=True'

_Samples: TypeAlias = dict[tuple[str, torch.Size, torch.dtype], bytes]
#: The first samples of each model that has been refused. A trainer makes a new Publisher after any failure.
_refused: WeakKeyDictionary[Module, _Samples] = WeakKeyDictionary()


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


def base_positions(scan: Scan, published: Collection[int]) -> list[int]:
    """The positions of the tensors that must stay as they are while those at `published` are trained."""
    assert scan.live is not None
    adapters, keys = Adapters(scan.live), [it[0] for it in scan.fingerprint]
    # To merge the adapter, as for generating, changes these, and to take it out again rounds them.
    merged_into, own = adapters.adapted_layers(scan.adapters), adapters.own_keys()
    changing = {at for at, key in enumerate(keys) if key in own or key.rpartition(".")[0] in merged_into}
    changing.update(published)
    # A state dict may have a copy of a tied parameter for each of its names, as FSDP1's does.
    held = {_names.state_key(key): id(it) for key, it in scan.live.named_parameters(remove_duplicate=False)}
    parameters = {held[keys[at]] for at in changing if keys[at] in held}
    addresses = {scan.fingerprint[at][2] for at in changing}
    return [
        at
        for at, (key, _, address, *_) in enumerate(scan.fingerprint)
        if address not in addresses and held.get(key) not in parameters and is_direct(scan.tensors[at])
    ]


class BaseWatch:
    """Notices the changes that no gradient announces, such as those of a buffer or of a moving average.

    It goes on from a watch that has refused the same model, unless it `starts_anew`.
    """

    def __init__(self, *, starts_anew: bool) -> None:
        self._starts_anew = starts_anew
        self._samples: _Samples | None = None

    def check(self, scan: Scan, published: Collection[int]) -> None:
        """Refuse a scan whose other tensors than those at these positions differ from their first sight."""
        if not scan.adapters or scan.live is None:
            return
        if self._samples is None:
            refused = _refused.pop(scan.live, {})
            self._samples = {} if self._starts_anew else refused
        for at in base_positions(scan, published):
            key, tensor = scan.fingerprint[at][0], scan.tensors[at]
            sample = spread_sample(tensor)
            if self._samples.setdefault((key, tensor.shape, tensor.dtype), sample) != sample:
                _refused[scan.live] = self._samples
                raise InvalidArgument(
                    f"tensor {key!r} has changed since a Publisher first saw it, but the adapter's "
                    f"checkpoint leaves it out; {ADVICE}. If workers have the new base, give relaunch=True"
                )


def spread_sample(tensor: torch.Tensor) -> bytes:
    along_axis = round(SAMPLED_ELEMENTS ** (1 / max(tensor.ndim, 1)))
    spread = tensor.detach()[tuple(slice(None, None, it // along_axis or 1) for it in tensor.shape)]
    copy = spread.clone(memory_format=torch.contiguous_format).cpu()
    return copy.view(-1).view(torch.uint8).numpy().tobytes()
