"""vLLM's kernel for CPUs reads unquantised experts padded and packed, which only a cold start does."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import torch


@contextlib.contextmanager
def experts_packed(model: torch.nn.Module) -> Iterator[None]:
    """Have a reload in the block pack them too.

    That can't wait for its end: a layerwise reload copies each layer into the kernel's tensors as it goes.
    """
    methods: list[Any] = [getattr(it, "quant_method", None) for it in model.modules()]
    with contextlib.ExitStack() as stack:
        for method in {id(it): it for it in methods if _is_for_cpus(it)}.values():
            stack.enter_context(_packing(method))
        yield


def _is_for_cpus(method: Any) -> bool:
    backend = getattr(method, "unquantized_backend", None)
    return getattr(backend, "name", None) == "CPU" and method.moe_kernel is not None


@contextlib.contextmanager
def _packing(method: Any) -> Iterator[None]:
    process = method.process_weights_after_loading

    def process_and_pack(layer: torch.nn.Module) -> None:
        kernel = method.moe_kernel
        # Packing twice is as wrong as not packing, so this holds back any that a later vLLM does itself.
        with _processing(kernel.fused_experts, lambda _: None):
            process(layer)
        if method.moe_kernel is kernel:
            kernel.fused_experts.process_weights_after_loading(layer)

    with _processing(method, process_and_pack):
        yield


@contextlib.contextmanager
def _processing(owner: Any, process: Any) -> Iterator[None]:
    own, name = vars(owner), "process_weights_after_loading"
    before, own[name] = own.get(name), process
    try:
        yield
    finally:
        del own[name]
        if before is not None:
            own[name] = before
