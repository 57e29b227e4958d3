"""Whose Python an engine's load runs. A map skips all of it, and sees only what it does to the model.

Other code than the engine's may keep state anywhere, such as a global cache that each load drops.
"""

from __future__ import annotations

import contextlib
import gc
import itertools
import sys
from collections.abc import Container, Iterator
from types import FrameType
from typing import Any

#: The engines, and the libraries and kernels that their loads call. They keep what they derive on the model.
KNOWN = {*sys.stdlib_module_names, "reshard", "sglang", "torch", "transformers", "vllm"} - {"__main__"}
KNOWN |= {"einops", "filelock", "mpmath", "msgspec", "networkx", "numpy", "optree", "packaging", "psutil"}
KNOWN |= {"pydantic", "pydantic_core", "pynvml", "regex", "sympy", "tqdm", "typing_extensions", "yaml"}
KNOWN |= {"aiter", "amdsmi", "compressed_tensors", "cuda", "cutlass", "deep_gemm", "flashinfer", "humming"}
KNOWN |= {"huggingface_hub", "sgl_kernel", "torchao", "triton", "triton_kernels", "tvm_ffi"}
KNOWN |= {"bitsandbytes", "deep_ep", "fbgemm_gpu", "mori", "on_cpus", "quack", "quark", "ray", "safetensors"}
#: These modules of theirs don't. This one keeps position tables in a global variable.
_EXCEPTIONS = {"sglang.srt.models.deepseek_ocr"}
#: What these call is no part of the load.
_ASIDE = {"importlib", "logging", "warnings"}


class LoadCode:
    """What has run in the blocks of `noted`.

    Attributes:
        foreign: The modules that are not `KNOWN` to keep their state on the model.
    """

    def __init__(self) -> None:
        self.foreign: set[str] = set()

    @contextlib.contextmanager
    def noted(self) -> Iterator[None]:
        """It sees only this thread. Weights that another writes fail a map's check."""
        settled: set[object] = set()
        own, is_collecting = sys.gettrace(), False
        # The whole program may be running in an import.
        outer = {id(it) for it in _stack(sys._getframe()) if _package_of(it) in _ASIDE}

        def note(frame: FrameType, event: str, argument: Any) -> None:
            if (module := frame.f_globals.get("__name__")) in settled or is_collecting:
                return
            if is_known(module) or _is_generated(frame):
                settled.add(module)
            elif not _is_aside(frame, outer):
                settled.add(module)
                self.foreign.add(str(module))

        def note_collection(phase: str, _: Any) -> None:
            nonlocal is_collecting
            is_collecting = phase == "start"

        gc.callbacks.append(note_collection)
        sys.settrace(note)
        try:
            yield
        finally:
            sys.settrace(own)
            gc.callbacks.remove(note_collection)


def is_known(module: object) -> bool:
    return str(module).partition(".")[0] in KNOWN and module not in _EXCEPTIONS


def _package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def _is_generated(frame: FrameType) -> bool:
    """As the methods of a named tuple are."""
    return frame.f_code.co_filename.startswith("<") and frame.f_globals.get("__name__") not in sys.modules


def _is_aside(frame: FrameType, outer: Container[int]) -> bool:
    callers = itertools.takewhile(lambda it: id(it) not in outer, _stack(frame))
    return any(_package_of(it) in _ASIDE for it in callers)


def _stack(frame: FrameType | None) -> Iterator[FrameType]:
    while frame is not None:
        yield frame
        frame = frame.f_back
