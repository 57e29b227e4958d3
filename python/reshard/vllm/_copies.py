"""Copying a rank's host buffers into its model, which is most of the engine's pause."""

from __future__ import annotations

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from reshard._engines import progress
from reshard._engines.uploads import parts_of

#: More threads than this copy no faster, since memory is the limit.
HOST_THREADS = 8


class Copies:
    """Pairs of a live tensor, and the host buffer with its values."""

    def __init__(self, pairs: Sequence[tuple[torch.Tensor, torch.Tensor]]) -> None:
        self.pairs = pairs
        #: If all are plain copies within host memory, their bytes by the storage that they go to. One thread
        #: makes all the copies to a storage, since they may overlap.
        self._by_storage: dict[int, list[tuple[NDArray[Any], NDArray[Any]]]] = {}
        if all(live.is_cpu and live.is_contiguous() and live.dtype == host.dtype for live, host in pairs):
            for live, host in pairs:
                copies = self._by_storage.setdefault(live.untyped_storage().data_ptr(), [])
                copies.append((_bytes(live), _bytes(host)))

    def start(self) -> None:
        """Make the copies. Those to an accelerator are only queued."""
        if self._by_storage:
            # torch would spread each tensor over all cores, and then wait for the slowest. Where cores are
            # shared, that takes several times as long as one thread would. See journal/vllm-staging.md.
            with ThreadPoolExecutor(HOST_THREADS, "reshard-copy") as pool:
                list(pool.map(_copy_all, self._by_storage.values()))
        else:
            for live, host in self.pairs:
                progress.note()
                for to, read in parts_of(live, host):
                    to.copy_(read, non_blocking=True)


def _bytes(tensor: torch.Tensor) -> NDArray[Any]:
    return tensor.detach().as_strided([tensor.numel()], [1]).view(torch.uint8).numpy()


def _copy_all(copies: list[tuple[NDArray[Any], NDArray[Any]]]) -> None:
    for live, host in copies:
        progress.note()
        np.copyto(live, host)
