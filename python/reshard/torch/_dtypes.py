"""reshard's dtypes in torch."""

import torch

from reshard import TensorInfo
from reshard._dtypes import FRAMEWORK_NAMES

#: The dtypes that can be cast to each other.
CASTABLE = (torch.float32, torch.bfloat16, torch.float16)


def dtype_of(tensor: TensorInfo) -> torch.dtype:
    dtype: torch.dtype = getattr(torch, FRAMEWORK_NAMES[tensor.dtype])
    return dtype
