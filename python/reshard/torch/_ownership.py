"""Whether a target is memory that anyone will look at again."""

from __future__ import annotations

import gc
import itertools
import weakref
from collections import Counter, OrderedDict
from collections.abc import Iterable
from typing import Any

import torch
from torch.distributed._functional_collectives import AsyncCollectiveTensor
from torch.distributed.tensor import DTensor

from reshard import InvalidArgument

from ._parting import watch_as
from ._state import Found, Scan, State, resolve
from ._values import backing


def lasting(state: State, found: Found) -> Found:
    """What to fill, given that `state` has just resolved to `found`. It refuses temporary copies."""
    if found is state:
        return found
    again = [(name, weakref.ref(it)) for name, it in _memory(resolve(state))]
    if all(old is new() for (_, old), (_, new) in zip(_memory(found), again, strict=False)):
        return found
    # A function may also make new tensors on every call, and keep them.
    gc.collect()
    for name, reference in again:
        if reference() is None:
            raise InvalidArgument(
                f"tensor {name!r}: the target function returns a copy that nothing keeps, so filling it "
                "would change no model; return the model's own tensors, or pass the module itself, which is "
                "then filled through load_state_dict"
            )
    return resolve(state)


def refuse_orphans(holder: list[State], shards: Iterable[torch.Tensor]) -> None:
    """Refuse copies in a module's state dict that only the subscriber has, as in `model.state_dict()`.

    `holder` has the subscriber's one reference to the target, and `shards` are its views of the tensors.
    """
    if not isinstance(holder[0], OrderedDict) or not hasattr(holder[0], "_metadata"):
        return
    given = weakref.ref(holder[0])
    tensors = {key: weakref.ref(it) for key, it in holder[0].items() if isinstance(it, torch.Tensor)}
    ours: Any = OrderedDict((key, _alias(it) if key in tensors else it) for key, it in holder[0].items())
    ours._metadata = holder[0]._metadata
    watch_as(holder[0], ours)
    holder[0] = ours
    if (state := given()) is not None:
        holder[0] = state
        return
    ours.update({key: it for key, reference in tensors.items() if (it := reference()) is not None})
    only_ours = [(key, inner) for key, it in tensors.items() if it() is None for inner in backing(ours[key])]
    uses = Counter(it.untyped_storage()._cdata for it in itertools.chain((it for _, it in only_ours), shards))
    for key, inner in only_ours:
        storage = inner.untyped_storage()
        # The storage's Python object is one more use.
        if storage.nbytes() and torch._C._storage_Use_Count(storage._cdata) <= uses[storage._cdata] + 1:
            raise InvalidArgument(
                f"tensor {key!r}: the state dict has a copy that nothing else keeps, so filling it would "
                "change no model; pass the module itself, which is then filled through load_state_dict"
            )


def _alias(tensor: torch.Tensor) -> torch.Tensor:
    """Another object with the same memory. Nothing inside it is shared with the first, or keeps it alive."""
    if isinstance(tensor, DTensor):
        return DTensor(_alias(tensor._local_tensor), tensor._spec, requires_grad=False)
    if type(tensor) is AsyncCollectiveTensor:
        return _alias(tensor.wait())
    return tensor.detach()


def _memory(found: Found) -> list[tuple[str, object]]:
    """Objects that live for exactly as long as each tensor's memory is in use."""
    if isinstance(found, torch.nn.Module):
        return list(itertools.chain(found.named_parameters(), found.named_buffers()))
    scan = Scan(found)
    return [
        (name, inner.untyped_storage())
        for (name, *_), tensor in zip(scan.fingerprint, scan.tensors, strict=True)
        for inner in backing(tensor)
        if inner.numel()
    ]
