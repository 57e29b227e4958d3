"""Dense models in four bits on any x86 CPU, for vLLM 0.36.

torch stands in for the compiled operations. vLLM's layers, loaders and processing after a load are its own.
"""

import torch
from vllm import _cpu_ops
from vllm.model_executor.kernels import linear
from vllm.model_executor.kernels.linear.mxfp4 import emulation
from vllm.platforms import PlatformEnum


def _int4_product(input, q_weight, scales, bias, **_):
    """It reads the weights as vLLM has repacked them for its kernel."""
    inputs = input.shape[-1]
    codes = q_weight.view(-1, inputs, 2, 1) >> torch.arange(0, 32, 4) & 15
    steps = (codes.permute(1, 0, 2, 3).reshape(inputs, -1) - 8).to(input.dtype)
    result = input @ (steps * scales.repeat_interleave(inputs // len(scales), 0))
    return result if bias is None else result + bias


def _values(packed):
    codes = torch.stack([packed & 15, packed >> 4], -1).flatten(-2).long()
    return torch.tensor([0, 0.5, 1, 1.5, 2, 3, 4, 6])[codes & 7] * (1 - 2 * (codes >> 3))


def _mxfp4_values(packed, scales, dtype):
    return (_values(packed) * torch.exp2(scales.float() - 127).repeat_interleave(32, -1)).to(dtype)


class _Nvfp4(linear.EmulationNvFp4LinearKernel):
    """vLLM's own emulation would round the activations too."""

    def apply_weights(self, layer, x, bias=None):
        scales = layer.weight_scale.float().repeat_interleave(16, -1) * layer.weight_global_scale
        return torch.nn.functional.linear(x, (_values(layer.weight) * scales).to(x.dtype), bias)


class Worker:
    """For `--worker-extension-cls`, which has each worker import this module."""


linear.MarlinNvFp4LinearKernel = _Nvfp4
linear._POSSIBLE_MXFP4_KERNELS[PlatformEnum.CPU] = [linear.EmulationMxfp4LinearKernel]
_cpu_ops.cpu_gemm_wna16 = _int4_product
emulation.has_quark, emulation.dequant_mxfp4 = lambda: True, _mxfp4_values
emulation._ACTIVATION_QUANT_DEQUANT_FUNCS = dict.fromkeys(
    emulation._ACTIVATION_QUANT_DEQUANT_FUNCS, lambda it: it
)
