"""A stand-in for an accelerator, so that the host-buffer logic is tested on machines without one.

The core refuses its tensors, as it does a real device's, and a non-blocking copy happens only once the stream
is synchronised. It says nothing about real pinning or real streams.
"""

import pytest
import torch

from reshard.torch import _devices

_queued: list[tuple[torch.Tensor, torch.Tensor]] = []


class DeviceTensor(torch.Tensor):
    is_cpu = False

    def cpu(self) -> torch.Tensor:
        return self.as_subclass(torch.Tensor).clone()

    @classmethod
    def __torch_function__(cls, function, types, args=(), kwargs=None):
        if function is torch.Tensor.copy_ and (kwargs or {}).get("non_blocking"):
            _queued.append(args)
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


def install(patch: pytest.MonkeyPatch) -> None:
    empty = torch.empty
    patch.setattr(torch, "empty", lambda *args, pin_memory=False, **kwargs: empty(*args, **kwargs))
    patch.setattr(torch.accelerator, "current_stream", lambda _device: _Stream())
    patch.setattr(torch.accelerator, "synchronize", lambda _index: _Stream().synchronize())
    patch.setattr(torch.accelerator, "device_count", lambda: 1)
    patch.setattr(torch.accelerator, "memory_reserved", lambda _index: 1)
    patch.setattr(_devices, "has_started_accelerator", lambda: True)
    patch.setattr(_devices, "_is_mapped", lambda tensor: tensor.data_ptr() not in unmapped)


def to_device(tensor: torch.Tensor) -> DeviceTensor:
    return tensor.clone().as_subclass(DeviceTensor)
