"""Whether a target is memory that anyone will look at again."""

from __future__ import annotations

import gc
import itertools
import time
import weakref

import torch

from reshard import InvalidArgument

from .state import Found, Scan, State, resolve
from .values import backing

#: How long another thread may keep a copy that its maker has dropped, as gloo's do after a collective.
LINGER_S, POLL_S = 2.0, 0.01


class Ownership:
    """What is known of one target."""

    def __init__(self, state: State) -> None:
        self._state = state
        #: Whether it has made new tensors, and kept them for longer than copies linger.
        self._has_kept = False

    def lasting(self, found: Found) -> Found:
        """What to fill, given that the target has just resolved to `found`. It refuses temporary copies."""
        if found is self._state:
            return found
        again = [(name, weakref.ref(it)) for name, it in _memory(resolve(self._state))]
        if all(old is new() for (_, old), (_, new) in zip(_memory(found), again, strict=False)):
            return found
        # A function may also make new tensors on every call, and keep them.
        gc.collect()
        end = time.monotonic() + (0 if self._has_kept else LINGER_S)
        while not (copies := [name for name, it in again if it() is None]) and time.monotonic() < end:
            time.sleep(POLL_S)
        # The function may make a collective call, so a rank that refuses it calls it as often as the others.
        found, self._has_kept = resolve(self._state), not copies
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
