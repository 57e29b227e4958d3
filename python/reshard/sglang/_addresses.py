"""SGLang's updates make some tensors anew, and its captured graphs go on reading the old ones."""

from __future__ import annotations

import contextlib
import math
from collections.abc import Iterator
from typing import Any

import torch

import reshard
from reshard._engines.live.reachable import reachable

#: On CPUs SGLang repacks each matrix into new memory. To keep the old ones would double the weights.
CPU_BYTES = 1 << 20


@contextlib.contextmanager
def kept(runner: Any) -> Iterator[None]:
    """Each tensor that the block replaces gets the memory of its old self."""
    has_graphs = getattr(runner, "decode_cuda_graph_captured", False)
    most = CPU_BYTES if runner.device == "cpu" and not has_graphs else math.inf
    before = {path: it.data for path, it in _tensors(runner.model).items() if it.nbytes <= most}
    yield
    after = _tensors(runner.model)
    with torch._C.DisableTorchFunction():
        in_use = {it.untyped_storage() for it in after.values()}
        freed = {path: it for path, it in before.items() if it.untyped_storage() not in in_use}
    for path, old in freed.items():
        if (new := after.get(path)) is not None and _form(new) == _form(old):
            with torch.inference_mode(old.is_inference()), torch.no_grad():
                _without_repeats(old).copy_(_without_repeats(new.data))
                new.data = old
        elif new is not None and has_graphs:
            raise reshard.InvalidArgument(
                f"SGLang's update gives {path!r} another shape or dtype than its CUDA graphs read; serve "
                "with --disable-cuda-graph"
            )
    if has_graphs:
        # The first update may drop a workspace of theirs.
        vars(runner).setdefault("_reshard_in_graphs", list(freed.values()))


def _tensors(model: torch.nn.Module) -> dict[str, torch.Tensor]:
    return {it.path: it.tensor for it in reachable(model) if it.tensor.layout is torch.strided}


def _form(it: torch.Tensor) -> tuple[object, ...]:
    return type(it.data), it.dtype, it.device, it.shape, it.stride()


def _without_repeats(it: torch.Tensor) -> torch.Tensor:
    return it[tuple(slice(None if stride else 1) for stride in it.stride())]
