"""reshard's dtypes in torch."""

from collections.abc import Callable, Mapping
from typing import NamedTuple, Protocol

import torch

from reshard._dtypes import FRAMEWORK_NAMES

#: The dtypes that can be cast to each other.
CASTABLE = (torch.float32, torch.bfloat16, torch.float16)


class _Typed(Protocol):
    @property
    def dtype(self) -> str: ...


def dtype_of(tensor: _Typed) -> torch.dtype:
    dtype: torch.dtype = getattr(torch, FRAMEWORK_NAMES[tensor.dtype])
    return dtype


class BySource(NamedTuple):
    """A `store_as` that is also given the source's keys and tensors from which this rank has the name."""

    dtype_of: Callable[[str, Mapping[str, torch.Tensor]], torch.dtype | None]
