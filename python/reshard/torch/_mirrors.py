"""Pinned host buffers that stand in for tensors on an accelerator."""

from __future__ import annotations

from collections.abc import Sequence

import torch

#: torch rounds pinned allocations up to a power of two, so tensors share blocks of this size.
BLOCK_BYTES = 1 << 30
#: Enough for any dtype, and for the copy kernels to stream past the cache.
ALIGNMENT_BYTES = 64


class Mirrors:
    """A host buffer for each of some accelerator tensors.

    It keeps no reference to those tensors, which would stop offloading from freeing their memory.
    """

    def __init__(self, tensors: Sequence[torch.Tensor]) -> None:
        self.buffers: list[torch.Tensor] = []
        self._forms = _forms(tensors)
        sizes = [-(-tensor.nbytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES for tensor in tensors]
        left, free = sum(sizes), torch.empty(0, dtype=torch.uint8, device="cpu")
        # A buffer made in inference mode could not be written outside it.
        with torch.inference_mode(False):
            for tensor, size in zip(tensors, sizes, strict=True):
                if size > len(free):
                    block = max(size, min(left, BLOCK_BYTES))
                    free = torch.empty(block, dtype=torch.uint8, device="cpu", pin_memory=True)
                self.buffers.append(free[: tensor.nbytes].view(tensor.dtype).view(tensor.shape))
                left, free = left - size, free[size:]

    def fit(self, tensors: Sequence[torch.Tensor]) -> bool:
        """Whether these buffers can serve `tensors` too."""
        return self._forms == _forms(tensors)

    def download(self, tensors: Sequence[torch.Tensor]) -> None:
        """Copies the tensors to the buffers, after the work that is queued on the current stream."""
        _copy(self.buffers, tensors, {tensor.device for tensor in tensors})

    def upload(self, tensors: Sequence[torch.Tensor]) -> None:
        """Copies the buffers to the tensors, after the work that is queued on the current stream."""
        _copy(tensors, self.buffers, {tensor.device for tensor in tensors})


def _forms(tensors: Sequence[torch.Tensor]) -> list[tuple[torch.dtype, torch.Size]]:
    return [(tensor.dtype, tensor.shape) for tensor in tensors]


def _copy(
    targets: Sequence[torch.Tensor], sources: Sequence[torch.Tensor], devices: set[torch.device]
) -> None:
    # Inference mode may write both kinds of tensor, parameters included.
    with torch.inference_mode():
        for target, source in zip(targets, sources, strict=True):
            target.copy_(source, non_blocking=True)
    for device in devices:
        torch.accelerator.current_stream(device).synchronize()
