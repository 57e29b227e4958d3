"""Which of a trainer's f32 tensors to publish in the dtype that the engine serves.

An optimiser changes nearly every f32 weight in each step, but few of their bf16 roundings. vLLM casts what
it is given in the same way, so leaving a tensor alone costs only bytes, while casting one that vLLM keeps in
f32 would lose bits. So only plain matrices are cast.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable, Iterator

import torch

#: The routers of mixtures of experts, which several families score in f32.
_ROUTER = r"(^|\.)(gate|router)\."


class Precision:
    """The rule for one model of transformers, however it is wrapped."""

    def __init__(self, model: torch.nn.Module, dtype: torch.dtype) -> None:
        self._model, self._dtype = model, dtype
        kept = {
            it for part in model.modules() for it in getattr(part, "_keep_in_fp32_modules_strict", None) or ()
        }
        self._kept = re.compile("|".join([_ROUTER, *map(re.escape, sorted(kept))]))
        self._buffers = {_ending(name) for name, _ in model.named_buffers()}

    def cast(self, tensors: Iterable[tuple[str, torch.Tensor]]) -> Iterator[tuple[str, torch.Tensor]]:
        """For a source that yields whole tensors."""
        for name, tensor in tensors:
            yield name, tensor.detach().to(self._dtype) if self._is_cast(name, tensor) else tensor

    def store_as(self) -> Callable[[str], torch.dtype | None]:
        """For the model as a source. A checkpoint's names differ from the model's at the front, if at all."""
        named = [*self._model.named_parameters(), *self._model.named_buffers()]
        endings = {_ending(name) for name, tensor in named if not self._is_matrix(tensor)} | self._buffers
        if not any(self._is_cast(name, tensor) for name, tensor in named):
            return lambda _: None
        return lambda name: None if _ending(name) in endings or self._kept.search(name) else self._dtype

    def _is_cast(self, name: str, tensor: torch.Tensor) -> bool:
        return self._is_matrix(tensor) and _ending(name) not in self._buffers and not self._kept.search(name)

    @staticmethod
    def _is_matrix(tensor: torch.Tensor) -> bool:
        return tensor.dtype == torch.float32 and tensor.ndim > 1


def _ending(name: str) -> str:
    """A tensor's own name, with its module's if that alone says little."""
    parts = [it for it in name.split(".") if it != "base_layer"]
    return ".".join(parts[-2:]) if parts[-1] == "weight" else parts[-1]
