"""vLLM's CPU platform as it runs on Arm, where it needs no Triton."""

import os
from unittest import mock

import torch
from vllm.platforms.cpu import CpuPlatform

from . import kernels

# vLLM ties each worker to cores of its choice, which tests that run side by side would share.
os.environ.setdefault("VLLM_CPU_OMP_THREADS_BIND", "nobind")


class Platform(CpuPlatform):
    @classmethod
    def import_kernels(cls) -> None:
        torch.ops.load_library(kernels())

    @classmethod
    def uses_standalone_cpu_model_runner(cls) -> bool:
        # Only the ordinary runner speculates, and its kernels need Triton's interpreter here.
        return "TRITON_INTERPRET" not in os.environ

    @classmethod
    def check_and_update_config(cls, vllm_config) -> None:
        # On x86 vLLM asks for a build of Triton that isn't published, and that this runner never calls.
        with mock.patch("vllm.triton_utils.HAS_TRITON", True):
            super().check_and_update_config(vllm_config)


# With AMX, vLLM would pack small weights for kernels that aren't built, and free the originals.
torch.cpu._is_amx_tile_supported = lambda: False
torch.cpu._is_avx512_supported = lambda: False
torch.cpu._is_avx512_bf16_supported = lambda: False
