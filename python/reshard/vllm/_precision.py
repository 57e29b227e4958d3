"""Which of a trainer's f32 tensors to publish in the dtype that the engine serves.

An optimiser changes nearly every f32 weight in each step, but few of their bf16 roundings. vLLM casts what
it is given in the same way, so leaving a tensor alone costs only bytes, while casting one that vLLM keeps in
f32 would lose bits. So only the matrices of plain layers and of experts are cast.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping

import torch

from reshard._torch.hf.precision import any_of, kept_in_f32
from reshard._torch.tensors.dtypes import BySource

#: Layers that several families compute in f32: routers of experts, indexers and hyper-connections.
_IN_F32 = r"(^|\.)(gate|router|\w+_experts_gate|\w*indexer|hc_\w+)\."


class Precision:
    """The rule for one model of transformers, however it is wrapped."""

    def __init__(self, model: torch.nn.Module, dtype: torch.dtype) -> None:
        self._dtype = dtype
        self._kept = any_of([_IN_F32, *kept_in_f32(model, dtype)])
        self._buffers = {_ending(name) for name, _ in model.named_buffers()}

    def cast(self, tensors: Iterable[tuple[str, torch.Tensor]]) -> Iterator[tuple[str, torch.Tensor]]:
        """For a source that yields whole tensors."""
        for name, tensor in tensors:
            yield name, tensor.detach().to(self._dtype) if self._is_cast(name, tensor) else tensor

    def store_as(self) -> BySource:
        """For the model as a source. A checkpoint's names may differ from the model's in any part."""

        def dtype_of(name: str, sources: Mapping[str, torch.Tensor]) -> torch.dtype | None:
            is_cast = all(self._is_cast(*it) for it in sources.items()) and not self._kept.search(name)
            return self._dtype if is_cast else None

        return BySource(dtype_of)

    def store_by_name(self) -> BySource:
        """For a source whose own keys aren't those of a model of transformers."""
        return BySource(
            lambda name, sources: (
                self._dtype if all(self._is_cast(name, it) for it in sources.values()) else None
            )
        )

    def _is_cast(self, name: str, tensor: torch.Tensor) -> bool:
        return (
            self._is_matrix(name, tensor)
            and _ending(name) not in self._buffers
            and not self._kept.search(name)
        )

    @staticmethod
    def _is_matrix(name: str, tensor: torch.Tensor) -> bool:
        """Convolutions are not, nor a layer's other tables, such as Mamba's `A_log`."""
        *path, own = name.split(".")
        is_plain = own == "weight" and tensor.ndim == 2
        is_of_experts = tensor.ndim > 1 and any(it.endswith("experts") for it in path)
        return tensor.dtype == torch.float32 and (is_plain or is_of_experts)


def _ending(name: str) -> str:
    """A tensor's own name, with its module's if that alone says little."""
    parts = [it for it in name.split(".") if it != "base_layer"]
    return ".".join(parts[-2:]) if parts[-1] == "weight" else parts[-1]
