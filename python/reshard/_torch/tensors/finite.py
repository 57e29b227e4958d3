"""What only a publisher's first step must be searched for. The store compares later ones with their last."""

from __future__ import annotations

import math
from collections.abc import Collection, Mapping

import torch

from reshard import InvalidArgument
from reshard._torch.peft.base_model import trained_keys

from .binding import Binding
from .boxes import views
from .dtypes import CASTABLE
from .state import Entry, Scan


def check_first_step(
    scan: Scan,
    binding: Binding,
    entries: Mapping[str, Entry],
    dtypes: Mapping[str, torch.dtype | None],
    copied: Collection[str],
) -> bool:
    """Refuse an infinity in a trained tensor and a NaN on a device, and tell whether any tensor is trained.

    No older version may show that a weight has overflowed, but no mask is trained. And a device sends only
    what differs from the newest version, so it would pass on that version's own NaNs.
    `copied` names the trained tensors of which the scan has only copies.
    """
    keys = {*copied, *(() if scan.keyed_by is None else trained_keys(scan.keyed_by))}
    trained = {at for at in range(len(scan.tensors)) if scan.key(at) in keys}
    trained.update(scan.with_gradients(), scan.computed)
    values = dict(enumerate(scan.tensors)) | binding.own_values()
    wholes = {
        (at, dtypes[name]): tensor
        for name, entry in entries.items()
        for at, _ in entry.locals
        if (tensor := values[at]).dtype in CASTABLE and tensor.numel()
        if at in trained or not tensor.is_cpu
    }
    largest = {(at, dtype): _largest(it, dtype) for (at, dtype), it in wholes.items()}
    suspects = {key for key, it in largest.items() if not math.isfinite(it)}
    # A tensor may have padding that isn't published.
    for name, entry in entries.items() if suspects else ():
        for at, cut in (it for it in entry.locals if (it.position, dtypes[name]) in suspects):
            for size in (float(_largest(it, dtypes[name])) for it in views(values[at], cut) if it.numel()):
                if math.isnan(size) or (at in trained and math.isinf(size)):
                    raise InvalidArgument(
                        f"tensor {name!r} has {'a NaN' if math.isnan(size) else 'an infinite weight'}, so "
                        "this step isn't published and readers keep the last version; go back to sound "
                        "weights, or give allow_nonfinite=True",
                        code="diverged",
                    )
    return bool(trained)


def _largest(tensor: torch.Tensor, dtype: torch.dtype | None) -> torch.Tensor:
    """The magnitude as it is stored. It stays on the device, so nothing waits for it yet."""
    values = tensor.detach()
    return torch.maximum(values.amax(), -values.amin()).to(dtype or tensor.dtype)
