"""What must be true of an accelerator before a call reads or writes tensors."""

from __future__ import annotations

import contextlib
import ctypes
import functools
from collections.abc import Iterable, Iterator

import torch

from reshard import InvalidArgument
from reshard._threads import has_started_accelerator
from reshard._torch.tensors.state import PLAIN_CLASSES
from reshard._torch.tensors.values import backing, storages

#: From CUDA's driver API.
CU_POINTER_ATTRIBUTE_MAPPED, CUDA_SUCCESS, CUDA_ERROR_INVALID_VALUE = 13, 0, 1
CU_STREAM_CAPTURE_MODE_RELAXED = 2
#: CUDA maps and unmaps device memory in whole pages of this size.
CUDA_PAGE_BYTES = 2 << 20


def make_ready(tensors: Iterable[torch.Tensor]) -> None:
    """Refuse tensors of a sleeping engine, and wait for the copies that may be using those on the host.

    A non-blocking copy to or from pinned memory only joins a stream, and nothing says which.
    """
    if not has_started_accelerator():
        return
    dense = _with_memory(tensors)
    _refuse_unmapped(dense)
    if any(it.is_cpu and it.is_pinned() for it in dense):
        # Waiting for a device that this process has never used would start it.
        for index in filter(torch.accelerator.memory_reserved, range(torch.accelerator.device_count())):
            torch.accelerator.synchronize(index)


def sample(tensors: Iterable[torch.Tensor]) -> list[int]:
    """The positions of tensors that are ready only if all are. One speaks for a whole page of a GPU's."""
    pages = {
        (it.data_ptr() // CUDA_PAGE_BYTES,)
        if type(it) in PLAIN_CLASSES and it.is_cuda and it.numel()
        else at: at
        for at, it in enumerate(tensors)
    }
    return list(pages.values())


def refuse_unmapped(tensors: Iterable[torch.Tensor]) -> None:
    """vLLM and SGLang sleep by unmapping. A tensor keeps its address, and touching it breaks the process."""
    if has_started_accelerator():
        _refuse_unmapped(_with_memory(tensors))


def ignore_captures(mode: int = CU_STREAM_CAPTURE_MODE_RELAXED) -> int:
    """Let this thread allocate and wait on a CUDA device while another captures a graph.

    Return the mode that it had.
    """
    exchanged = ctypes.c_int(mode)
    if not torch.version.hip:
        _driver().cuThreadExchangeStreamCaptureMode(ctypes.byref(exchanged))
    return exchanged.value


@contextlib.contextmanager
def captures_ignored() -> Iterator[None]:
    """The same for a block of a caller's thread."""
    with contextlib.ExitStack() as stack:
        if torch.cuda.is_initialized():  # type: ignore[no-untyped-call]
            stack.callback(ignore_captures, ignore_captures())
        yield


def _refuse_unmapped(tensors: Iterable[torch.Tensor]) -> None:
    for tensor in tensors:
        if not (tensor.is_cpu or _is_mapped(tensor)):
            raise InvalidArgument(
                f"a tensor of shape {tuple(tensor.shape)} on {tensor.device} has no memory at its address, "
                "as while an engine sleeps; wake the engine before this call"
            )


def _with_memory(tensors: Iterable[torch.Tensor]) -> list[torch.Tensor]:
    found = []
    for tensor in tensors:
        if type(tensor) in PLAIN_CLASSES and tensor.layout is torch.strided:
            found.append(tensor)
        else:
            found += filter(storages, backing(tensor))
    return [it for it in found if it.data_ptr() and it.numel()]


def _is_mapped(tensor: torch.Tensor) -> bool:
    """Only CUDA can be asked."""
    if not tensor.is_cuda or torch.version.hip:
        return True
    mapped, address = ctypes.c_uint64(), ctypes.c_uint64(tensor.data_ptr())
    result = _driver().cuPointerGetAttribute(ctypes.byref(mapped), CU_POINTER_ATTRIBUTE_MAPPED, address)
    return bool(mapped.value if result == CUDA_SUCCESS else result != CUDA_ERROR_INVALID_VALUE)


@functools.cache
def _driver() -> ctypes.CDLL:
    """It keeps the GIL, which a serving thread would otherwise take once for each tensor."""
    return ctypes.PyDLL("libcuda.so.1")
