"""What a reader or a writer needs on a device in order to work there: a stream, and scratch memory."""

from __future__ import annotations

import os
import threading
import weakref
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import torch

from reshard import InvalidArgument

from .comparing import ComparingSpace
from .devices import ignore_captures
from .flat import Space

#: With "1", tensors on a GPU are compared and patched there. Only their changes then cross the bus, and the
#: host keeps no copy. It is off because it has never run on a real GPU. Make it the default once
#: `pytest -m gpu` has passed on one. See journal/reader-on-a-device.md and journal/writer-on-a-device.md.
SWITCH = "RESHARD_ON_DEVICE"
#: Scratch memory takes one in this many of the tensors' bytes, within these bounds. At the upper one, a
#: kernel runs for longer than it takes to launch the next.
SCRATCH_ONE_IN, MIN_SCRATCH_BYTES, MAX_SCRATCH_BYTES = 32, 1 << 18, 1 << 28
#: A writer takes this many times as much, since it needs an index for every lane that it compares at once.
WRITERS_SCRATCH_FACTOR = 4
#: A writer's tray holds one extent, and none is longer than this.
MAX_TRAY_BYTES = 32 << 20


def is_switched_on() -> bool:
    if (value := os.environ.get(SWITCH) or "0") not in ("0", "1"):
        raise InvalidArgument(f"${SWITCH} must be 0 or 1, not {value!r}")
    return value == "1"


def readers_workspace(tensors: Sequence[torch.Tensor], previous: Workspace | None) -> Workspace | None:
    """It is None unless all tensors are on one device that can work on them, and has room to."""
    devices = {None if it.is_cpu else it.device for it in tensors}
    if len(devices) != 1 or (device := devices.pop()) is None:
        return None
    if previous is not None and previous.device == device:
        return previous
    return workspace_on(device, sum(it.nbytes for it in tensors))


def workspace_on(device: torch.device, view_bytes: int) -> Workspace | None:
    """One for a reader of so many bytes, if the device can work on them and has room to."""
    if not has_flat_addresses(device):
        return None
    return _open(device, view_bytes // SCRATCH_ONE_IN, MIN_SCRATCH_BYTES, 0)


def writers_workspace(
    tensors: Sequence[torch.Tensor], other_bytes: int, stored_bytes: int
) -> Workspace | None:
    """It is None unless one device that can work on them has most of a rank's bytes, and has room to."""
    sizes: Counter[torch.device] = Counter()
    for tensor in tensors:
        sizes[tensor.device] += tensor.nbytes
    for device, size in sizes.items():
        if 2 * size > sizes.total() + other_bytes and has_flat_addresses(device):
            share, least = (it * WRITERS_SCRATCH_FACTOR for it in (size // SCRATCH_ONE_IN, MIN_SCRATCH_BYTES))
            return _open(device, share, least, min(MAX_TRAY_BYTES, (stored_bytes // 16 + 1) * 16))
    return None


def _open(device: torch.device, share: int, least: int, tray_bytes: int) -> Workspace | None:
    wanted = 1 << min(max(share, least), MAX_SCRATCH_BYTES).bit_length() - 1
    # The caller's thread may be allocating from a pool that an engine unmaps when it sleeps.
    with ThreadPoolExecutor(1, "reshard-device") as thread:
        while wanted >= least:
            try:
                return thread.submit(Workspace, device, wanted, tray_bytes).result()
            except torch.OutOfMemoryError:
                wanted //= 2
    return None


def has_flat_addresses(device: torch.device) -> bool:
    """Whether one tensor may span all of its allocations."""
    return device.type == "cuda"


def free_bytes(device: torch.device) -> int:
    """What torch's allocator has cached doesn't count, since the engine's next pass needs it."""
    return torch.cuda.mem_get_info(device)[0]


def allocate(device: torch.device, size: int) -> torch.Tensor:
    return torch.empty(size, dtype=torch.uint8, device=device)


class Workspace:
    """Its scratch memory is set aside for good, so that no sync fails for want of room on the device."""

    def __init__(self, device: torch.device, scratch_bytes: int, tray_bytes: int) -> None:
        self.device, self.scratch_bytes, self.tray_bytes = device, scratch_bytes, tray_bytes
        self._stream = torch.cuda.Stream(device) if device.type == "cuda" else None  # type: ignore[no-untyped-call]
        #: Whoever uses the scratch memory has this.
        self.turn = threading.Lock()
        self._spare: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()
        self._allocating = threading.Lock()
        with self.working():
            self.scratch, self.tray = torch.split(
                allocate(device, scratch_bytes + tray_bytes), [scratch_bytes, tray_bytes]
            )
            # The first product makes cuBLAS take memory of its own.
            rows = self.scratch[:1024].view(torch.int8).view(32, 32)
            torch._int_mm(rows, rows.t())

    def space(self, origin: int, reach: int) -> Space:
        """The core calls this for each set of arrays."""
        return (ComparingSpace if self.tray_bytes else Space)(self, origin, reach)

    def wait_for_caller(self) -> None:
        """Wait for the work that is queued on the caller's current stream."""
        torch.accelerator.current_stream(self.device).synchronize()

    def spare(self, size: int) -> torch.Tensor | None:
        """Memory that makes work faster, unless the engine would be left with less than all of that."""
        with self._allocating:
            if sum(it.nbytes() for it in self._spare) + size > free_bytes(self.device) - size:
                return None
            try:
                found = allocate(self.device, size)
            except torch.OutOfMemoryError:
                return None
            self._spare.add(found.untyped_storage())
            return found

    @contextmanager
    def working(self) -> Iterator[None]:
        """For a thread of reshard's own. Its work goes beside the engine's, and ends with the block."""
        if self._stream is None:
            yield
            return
        torch.cuda.set_device(self.device)
        ignore_captures()
        torch.cuda.set_stream(self._stream)
        try:
            yield
        finally:
            self._stream.synchronize()
