"""Experts that come in two layouts under the same names, as those of Qwen3-VL-MoE do.

Its published files have them as (experts, in, out), and vLLM's loader expects that. transformers has them as
(experts, out, in), and saves them so. One of a layer's two tensors may be square, but never both.
"""

from __future__ import annotations

import contextlib
import re
from collections.abc import Iterator

import torch
from vllm.config import ModelConfig

import reshard
from reshard._torch.tensors.dtypes import dtype_of

FUSED = re.compile(r".*\.experts\.(gate_up_proj|down_proj)")
#: What tells the loader of a layer's experts to transpose them.
TRANSPOSES = "is_fused_checkpoint_transposed"


class Experts:
    """Which way round a version has them.

    Attributes:
        names: The version's tensors that the model takes either way round.
    """

    def __init__(self, model: torch.nn.Module, config: ModelConfig, info: reshard.Info) -> None:
        self.names: set[str] = set()
        #: The layers that must not transpose this version's.
        self._layers: list[torch.nn.Module] = []
        layers = [it for it in model.modules() if vars(it).get(TRANSPOSES)]
        # vLLM's back end for transformers expects the module's own layout already.
        if not layers or config.using_transformers_backend():
            return
        hidden, inner = config.hf_text_config.hidden_size, config.hf_text_config.moe_intermediate_size
        out_first = {"gate_up_proj": (2 * inner, hidden), "down_proj": (hidden, inner)}
        shapes = {
            it.name: (it.shape[1:], out_first[kind[1]])
            for it in info.tensors.values()
            if (kind := FUSED.fullmatch(it.name)) and dtype_of(it).is_floating_point
        }
        self.names = set(shapes)
        # The loader would take a smaller tensor for one without padding.
        if misfit := next((name for name, (given, own) in shapes.items() if given != own[::-1]), None):
            if any(given != own for given, own in shapes.values()):
                raise reshard.InvalidArgument(
                    f"tensor {misfit!r} of version {info.version} has the shape "
                    f"{info.tensors[misfit].shape}; the engine's experts have {hidden} inputs and {inner} "
                    "inner units, and must all be (experts, in, out), or all (experts, out, in)"
                )
            self._layers = layers

    @contextlib.contextmanager
    def expected(self) -> Iterator[None]:
        """Have the model's loader expect that layout in the block. vLLM may later load its files again."""
        for layer in self._layers:
            setattr(layer, TRANSPOSES, False)
        try:
            yield
        finally:
            for layer in self._layers:
                setattr(layer, TRANSPOSES, True)
