"""Pinned host buffers that stand in for tensors on an accelerator."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence

import torch

from .devices import captures_ignored

#: torch rounds pinned allocations up to a power of two, so tensors share blocks of this size.
BLOCK_BYTES = 1 << 30
#: Enough for any dtype, and for the copy kernels to stream past the cache.
ALIGNMENT_BYTES = 64


class Mirrors:
    """A host buffer for each of some accelerator tensors.

    It keeps no reference to those tensors, which would stop offloading from freeing their memory.
    """

    def __init__(
        self, tensors: Sequence[torch.Tensor], note_progress: Callable[[], None] = lambda: None
    ) -> None:
        self._forms = _forms(tensors)
        self._scratch: dict[torch.device, torch.Tensor] = {}
        # A buffer made in inference mode could not be written outside it.
        with torch.inference_mode(False), captures_ignored():
            self.buffers = list(
                map(_viewed_as, _pinned([it.nbytes for it in tensors], note_progress), tensors)
            )

    def fit(self, tensors: Sequence[torch.Tensor]) -> bool:
        """Whether these buffers can serve `tensors` too."""
        return self._forms == _forms(tensors)

    def download(self, tensors: Sequence[torch.Tensor]) -> None:
        """Copies the tensors to the buffers, after the work that is queued on the current stream."""
        _copy(zip(self.buffers, tensors, strict=True), tensors)

    def reserve(self, tensors: Sequence[torch.Tensor]) -> None:
        """A copy into a strided tensor goes through device memory, which could run out in mid-upload."""
        strided = sorted((it for it in tensors if not it.is_contiguous()), key=lambda it: it.nbytes)
        largest = {it.device: it for it in strided}
        self._scratch = {at: it.new_empty(it.nbytes, dtype=torch.uint8) for at, it in largest.items()}

    def let_go(self) -> None:
        self._scratch = {}

    def upload(self, tensors: Sequence[torch.Tensor]) -> None:
        """Copies the buffers to the tensors, after the work that is queued on the current stream."""
        copies = []
        for tensor, buffer in zip(tensors, self.buffers, strict=True):
            if tensor.is_contiguous():
                copies.append((tensor, buffer))
            else:
                scratch = _viewed_as(self._scratch[tensor.device], tensor)
                copies += [(scratch, buffer), (tensor, scratch)]
        _copy(copies, tensors)


def _pinned(sizes: Sequence[int], note_progress: Callable[[], None]) -> list[torch.Tensor]:
    """Bytes for each size. The largest go first, so all blocks but the last are over half full."""
    sizes = [-(-size // ALIGNMENT_BYTES) * ALIGNMENT_BYTES for size in sizes]
    rooms, left = {}, sum(sizes)
    free = [torch.empty(0, dtype=torch.uint8, device="cpu")]
    for at, size in sorted(enumerate(sizes), key=lambda it: -it[1]):
        if (block := next((number for number, it in enumerate(free) if len(it) >= size), None)) is None:
            block, length = len(free), 1 << (max(size, min(left, BLOCK_BYTES)) - 1).bit_length()
            free.append(torch.empty(length, dtype=torch.uint8, device="cpu", pin_memory=True))
            note_progress()
        rooms[at], free[block], left = free[block][:size], free[block][size:], left - size
    return [rooms[at] for at in range(len(sizes))]


def _viewed_as(room: torch.Tensor, tensor: torch.Tensor) -> torch.Tensor:
    return room[: tensor.nbytes].view(tensor.dtype).view(tensor.shape)


def _forms(tensors: Sequence[torch.Tensor]) -> list[tuple[torch.dtype, torch.Size]]:
    return [(tensor.dtype, tensor.shape) for tensor in tensors]


def _copy(copies: Iterable[tuple[torch.Tensor, torch.Tensor]], remote: Sequence[torch.Tensor]) -> None:
    # Inference mode may write both kinds of tensor, parameters included.
    with torch.inference_mode():
        for target, source in copies:
            target.copy_(source, non_blocking=True)
    for device in {it.device for it in remote}:
        torch.accelerator.current_stream(device).synchronize()
