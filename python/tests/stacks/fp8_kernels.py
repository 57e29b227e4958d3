"""FP8 models on any x86 CPU, for vLLM 0.35 and later. vLLM's own kernels for them need AMX or a GPU.

torch stands in for the compiled operations. vLLM's layers, loaders and processing after a load are its own.
"""

import torch

from reshard._engines.live.code import KNOWN

FP8 = torch.float8_e4m3fn


def _packed(weight):
    """As a real kernel's layout does, this spoils a weight that a reload packs twice, or not at all."""
    return weight.view(torch.uint8).flip(-1).view(weight.dtype)


def _plain(packed, scales, block):
    *_, rows, columns = packed.shape
    spread = scales.repeat_interleave(block[0], -2).repeat_interleave(block[1], -1)
    return _packed(packed).float() * spread[..., :rows, :columns]


def _linear(inputs, weight, scales, block, bias, dtype, is_packed):
    weight = _plain(weight if is_packed else _packed(weight), scales, block)
    return torch.nn.functional.linear(inputs.float(), weight, bias).to(dtype)


def _experts(output, inputs, first, second, shares, chosen, _method, first_scales, second_scales, *rest):
    """For gated experts with SiLU."""
    first, second = _plain(first, first_scales, rest[2]), _plain(second, second_scales, rest[2])
    gate, up = torch.einsum("ti,eoi->teo", inputs.float(), first).chunk(2, -1)
    each = torch.einsum("tei,eoi->teo", torch.nn.functional.silu(gate) * up, second)
    weights = each.new_zeros(each.shape[:2]).scatter_(1, chosen.long(), shares.float())
    output.copy_((each * weights[..., None]).sum(1))


def _quantise(output, inputs, scale, _group_shape=None):
    output[: len(inputs)] = (
        (inputs.float() / scale).clamp(-torch.finfo(FP8).max, torch.finfo(FP8).max).to(FP8)
    )


def install() -> None:
    from vllm.model_executor.kernels import linear
    from vllm.model_executor.layers.fused_moe.experts import cpu_moe
    from vllm.platforms import PlatformEnum

    torch.ops._C.convert_weight_packed = _packed
    torch.ops._C.fp8_scaled_mm_cpu = _linear
    torch.ops._C.static_scaled_fp8_quant = _quantise
    cpu_moe.fused_experts_cpu = _experts
    cpu_moe.CPUExpertsFp8._supports_current_device = staticmethod(lambda: True)
    linear.CPUFp8BlockLinearKernel.is_supported = classmethod(lambda *_: (True, None))
    linear._POSSIBLE_MXFP8_KERNELS[PlatformEnum.CPU] = [linear.EmulationMxfp8LinearKernel]


class Worker:
    """For `--worker-extension-cls`, which has each worker import this module."""


install()
# These stand for vLLM's own code.
KNOWN.add(__package__)
