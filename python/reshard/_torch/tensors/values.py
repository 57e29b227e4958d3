"""Tensors whose memory is not their values: wrapper subclasses, and lazily negated or conjugated views."""

from __future__ import annotations

import ctypes
from collections.abc import Hashable, Iterator
from contextlib import contextmanager

import torch

from reshard import InvalidArgument


def is_wrapper(tensor: torch.Tensor) -> bool:
    """Whether the tensor's class decides what its values are."""
    return type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__


def is_direct(tensor: torch.Tensor) -> bool:
    """Whether the tensor's own memory holds its values."""
    return not (is_wrapper(tensor) or tensor.is_neg() or tensor.is_conj())


def is_packed(tensor: torch.Tensor) -> bool:
    """Whether it is a wrapper that keeps its values in another form, as quantised tensors do.

    A round trip through plain values could change such a tensor.
    """
    return (
        is_wrapper(tensor)
        and hasattr(tensor, "__tensor_flatten__")
        and not any((it.dtype, it.shape) == (tensor.dtype, tensor.shape) for it in backing(tensor))
    )


def values_of(name: str, tensor: torch.Tensor) -> torch.Tensor:
    """A plain tensor with the values, on the same device. It is a copy unless `tensor` is direct."""
    if is_direct(tensor):
        return tensor.detach()
    values = torch.empty(tensor.shape, dtype=tensor.dtype, device=tensor.device)
    with _naming(name, tensor, "give its values as a plain tensor"), torch.no_grad():
        values.copy_(tensor)
    return values


def bytes_of(tensor: torch.Tensor) -> torch.Tensor:
    """A flat copy of a plain tensor's bytes."""
    return tensor.detach().clone(memory_format=torch.contiguous_format).view(-1).view(torch.uint8)


def memory_of(tensor: torch.Tensor) -> memoryview:
    """A view of a contiguous tensor that outlives it. `numpy()` would forbid resizing the tensor for good."""
    return memoryview((ctypes.c_char * tensor.nbytes).from_address(tensor.data_ptr())).cast("B")


def assign(name: str, tensor: torch.Tensor, values: torch.Tensor) -> None:
    """Give `tensor` these values with `copy_`, as `load_state_dict` does."""
    mode = torch.inference_mode() if tensor.is_inference() else torch.no_grad()
    with _naming(name, tensor, "take values from a plain tensor"), mode:
        tensor.copy_(values)


def backing(tensor: torch.Tensor) -> Iterator[torch.Tensor]:
    """The plain tensors whose memory `tensor` is made of."""
    if not is_wrapper(tensor):
        yield tensor
        return
    names = tensor.__tensor_flatten__()[0] if hasattr(tensor, "__tensor_flatten__") else vars(tensor)
    for name in names:
        if isinstance(inner := getattr(tensor, name), torch.Tensor):
            yield from backing(inner)


def storages(tensor: torch.Tensor) -> set[torch.UntypedStorage]:
    """Tensors that share memory have one of these in common, even while it is empty or freed."""
    dense = (
        it for it in backing(tensor) if it.layout is torch.strided and not torch.nn.parameter.is_lazy(it)
    )
    # One that was made inside `vmap` has none.
    return {it.untyped_storage() for it in dense if torch._C._has_storage(it)}


def identity(tensor: torch.Tensor) -> Hashable:
    """Equal for two live tensors only if they are the same memory, read the same way."""
    memory = tuple(
        (it.device, it.data_ptr(), it.shape, it.stride(), it.dtype, it.is_neg(), it.is_conj())
        for it in backing(tensor)
        if it.numel()
    )
    return (type(tensor) if is_wrapper(tensor) else None, tensor.shape, memory or id(tensor))


@contextmanager
def _naming(name: str, tensor: torch.Tensor, action: str) -> Iterator[None]:
    # A subclass that lacks an operation may raise anything.
    try:
        yield
    except Exception as error:
        raise InvalidArgument(
            f"tensor {name!r} is a {type(tensor).__name__}, which can't {action} ({error!r}); "
            "pass plain tensors instead, such as the result of dequantize() or the tensors inside it"
        ) from error
