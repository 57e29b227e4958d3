"""A stand-in for an accelerator, so that the host-buffer logic is tested on machines without one.

The core refuses its tensors, as it does a real device's, and a non-blocking copy happens only once the stream
is synchronised. Flat operations run on it unchanged, and it counts their bytes. It says nothing about real
pinning, real streams or a GPU's kernels.
"""

import collections
import weakref

import pytest
import torch

from reshard._torch.device import devices as _devices
from reshard._torch.device import flat as _flat
from reshard._torch.device import workspace as _workspace

_queued: list[tuple[torch.Tensor, torch.Tensor]] = []


class DeviceTensor(torch.Tensor):
    is_cpu = False

    def cpu(self) -> torch.Tensor:
        return self.as_subclass(torch.Tensor).clone()

    @classmethod
    def __torch_function__(cls, function, types, args=(), kwargs=None):
        if function is torch.Tensor.copy_ and (kwargs or {}).get("non_blocking"):
            _queued.append(args)
            counts["up" if isinstance(args[0], cls) else "down"] += args[0].nbytes
            return args[0]
        return super().__torch_function__(function, types, args, kwargs)


class PinnedTensor(torch.Tensor):
    def is_pinned(self) -> bool:
        return True


#: The addresses of the tensors whose engine sleeps.
unmapped: set[int] = set()


class _Stream:
    def synchronize(self) -> None:
        with torch.inference_mode():
            while _queued:
                target, source = _queued.pop(0)
                target.copy_(source)


#: The bytes that have gone "up" and "down" the bus, that were "pinned", and that are "allocated" now.
counts: collections.Counter[str] = collections.Counter()
#: The memory that the device has beside the caller's tensors.
capacity_bytes = 1 << 40


def _allocate(_device, size: int) -> torch.Tensor:
    if counts["allocated"] + size > capacity_bytes:
        raise torch.OutOfMemoryError
    counts["allocated"] += size
    # Nothing may count on new memory being zeros.
    found = torch.full((size,), 0xA5, dtype=torch.uint8)
    weakref.finalize(found.untyped_storage(), counts.subtract, allocated=size)
    return found


def _count(patch: pytest.MonkeyPatch) -> None:
    upload, download, empty = _flat.upload, _flat.download, torch.empty

    def unpinned(*args, pin_memory=False, **kwargs):
        found = empty(*args, **kwargs)
        counts["pinned"] += found.nbytes if pin_memory else 0
        return found

    patch.setitem(globals(), "counts", collections.Counter())
    patch.setattr(torch, "empty", unpinned)
    patch.setattr(_flat, "upload", lambda lent, room: counts.update(up=room.nbytes) or upload(lent, room))
    patch.setattr(_flat, "download", lambda it, *to: counts.update(down=it.nbytes) or download(it, *to))
    patch.setattr(_workspace, "allocate", _allocate)
    patch.setattr(_workspace, "free_bytes", lambda _device: capacity_bytes - counts["allocated"])


def install(patch: pytest.MonkeyPatch) -> None:
    _count(patch)
    patch.setattr(_workspace, "has_flat_addresses", lambda _device: True)
    patch.setattr(torch.accelerator, "current_stream", lambda _device: _Stream())
    patch.setattr(torch.accelerator, "synchronize", lambda _index: _Stream().synchronize())
    patch.setattr(torch.accelerator, "device_count", lambda: 1)
    patch.setattr(torch.accelerator, "memory_reserved", lambda _index: 1)
    patch.setattr(_devices, "has_started_accelerator", lambda: True)
    patch.setattr(_devices, "_is_mapped", lambda tensor: tensor.data_ptr() not in unmapped)


def to_device(tensor: torch.Tensor) -> DeviceTensor:
    return tensor.clone().as_subclass(DeviceTensor)
