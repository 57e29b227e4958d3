"""Whether a target is memory that anyone will look at again."""

from __future__ import annotations

import gc
import itertools
import weakref

import torch

from reshard import InvalidArgument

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
    copies = [name for name, reference in again if reference() is None]
    # The function may make a collective call, so a rank that refuses it calls it as often as the others.
    found = resolve(state)
    if copies:
        raise InvalidArgument(
            f"tensor {copies[0]!r}: the target function returns a copy that nothing keeps, so filling it "
            "would change no model; return the model's own tensors, or pass the module itself, which is "
            "then filled through load_state_dict"
        )
    return found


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
