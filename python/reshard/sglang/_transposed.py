"""SGLang turns a linear layer's FP8 rows for its kernel, into new parameters that have no loaders.

Its own updates don't turn them back. The first parameters have the same memory, so they are kept for a load.
"""

from __future__ import annotations

from collections.abc import Callable

import torch

#: `keep` goes around this method.
PROCESSING = (
    "sglang.srt.layers.quantization.compressed_tensors.compressed_tensors"
    ".CompressedTensorsLinearMethod.process_weights_after_loading"
)
_LOADABLE = "_reshard_loadable"


def keep(process: Callable[[object, torch.nn.Module], None], method: object, layer: torch.nn.Module) -> None:
    """Process a layer. If that gives a parameter new memory, the old one is freed, and no version fits."""
    old = dict(layer.named_parameters(recurse=False))
    process(method, layer)
    replaced = {name: it for name, it in old.items() if getattr(layer, name, None) is not it}
    if replaced and _are_in_use(layer, replaced):
        vars(layer).setdefault(_LOADABLE, replaced)


def turn_back(model: torch.nn.Module) -> None:
    """For a load, whose end processes the layers again. A frozen layer has no method meanwhile."""
    for layer in model.modules():
        kept = vars(layer).get(_LOADABLE)
        if kept and layer.quant_method is not None and _are_in_use(layer, kept):
            layer._parameters.update(kept)


def _are_in_use(layer: torch.nn.Module, kept: dict[str, torch.nn.Parameter]) -> bool:
    return all(
        (now := layer._parameters.get(name)) is not None and now.untyped_storage() is it.untyped_storage()
        for name, it in kept.items()
    )
