"""Models in four bits on any x86 CPU, for vLLM 0.36. Experts need `--moe-backend emulation`.

torch stands in for the compiled operations. vLLM's layers, loaders and processing after a load are its own.
"""

import torch
from vllm import _cpu_ops
from vllm.model_executor.kernels import linear
from vllm.model_executor.kernels.linear.mxfp4 import emulation
from vllm.model_executor.layers.fused_moe.experts.int4_emulation_moe import Int4EmulationTritonExperts
from vllm.model_executor.layers.fused_moe.experts.nvfp4_emulation_moe import (
    Nvfp4QuantizationEmulationTritonExperts,
)
from vllm.model_executor.layers.fused_moe.experts.ocp_mx_emulation_moe import (
    OCP_MXQuantizationEmulationTritonExperts,
)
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


def matrix_of(stored, weight, preset):
    """From a checkpoint's tensors."""
    words, scales = stored[f"{weight}_packed"], stored[f"{weight}_scale"]
    if preset == "mxfp4":
        return _mxfp4_values(words, scales, torch.float32)
    if preset == "nvfp4":
        return _values(words) * scales.float().repeat_interleave(16, -1) / stored[f"{weight}_global_scale"]
    steps = (words[..., None] >> torch.arange(0, 32, 4) & 15).flatten(-2) - 8
    return steps * scales.float().repeat_interleave(steps.shape[1] // scales.shape[1], -1)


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


def _int4_expert(kernel, weights, number, at):
    """vLLM has turned them into bf16 as it loaded them."""
    return weights[at]


def _mxfp4_expert(kernel, weights, number, at):
    return _mxfp4_values(weights[at], getattr(kernel, f"w{number}_scale_val")[at], torch.float32)


def _nvfp4_expert(kernel, weights, number, at):
    scales = getattr(kernel, f"w{number}_scale_val")[at].float().repeat_interleave(16, -1)
    return _values(weights[at]) * scales * getattr(kernel.quant_config, f"g{number}_alphas")[at]


def _experts(matrix):
    """It reads the tensors that vLLM has given its kernel, and leaves the activations unrounded."""

    def apply(kernel, output, hidden_states, w1, w2, topk_weights, topk_ids, expert_map, **_):
        ids = topk_ids if expert_map is None else expert_map[topk_ids]
        total = torch.zeros(output.shape)
        for at in range(len(w1)):
            gate, up = (hidden_states.float() @ matrix(kernel, w1, 1, at).float().T).chunk(2, -1)
            made = (torch.nn.functional.silu(gate) * up) @ matrix(kernel, w2, 2, at).float().T
            total += made * (topk_weights * (ids == at)).sum(-1, keepdim=True)
        output.copy_(total)

    return apply


for _kind, _matrix in (
    (Int4EmulationTritonExperts, _int4_expert),
    (OCP_MXQuantizationEmulationTritonExperts, _mxfp4_expert),
    (Nvfp4QuantizationEmulationTritonExperts, _nvfp4_expert),
):
    _kind.apply, _kind.is_supported_config = _experts(_matrix), staticmethod(lambda *_, **__: (True, None))
