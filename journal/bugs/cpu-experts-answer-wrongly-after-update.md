# On CPUs, vLLM answered wrongly or died after an update of a mixture of experts

## Found by

An independent tester of the fixes (a model).

## How it showed

`vllm serve` 0.36 was sent the Qwen3-VL-MoE that it had started from. The update succeeded, and the answers were wrong. With 96 inner units on two ranks, the next request ended the server.

## Cause

vLLM's kernel for CPUs reads unquantised experts in a packed layout, with each rank's inner units padded to a multiple of 32. vLLM 0.34 to 0.36 pad and pack only at a cold start, so any back end's update leaves the checkpoint's layout.

The tests patched the packing out, and never ran a mixture. The docs had the defect only among what had not run.

## Fix

While a worker loads a version, each layer of experts with that kernel runs the kernel's own padding and packing after vLLM's processing. It is done layer by layer, since a layerwise reload copies each into the kernel's padded tensors at once. Layers with any other kernel, as on GPUs, are left alone, and so are quantised ones. A reload that doesn't go through reshard still has the defect.

## Test

`test_a_mixture_answers_as_each_version`, in `python/tests/stacks/test_vllm_experts.py`, sends three versions to `vllm serve`, with 96 and 128 inner units and in both reload modes. The tests' patch is gone, so every comparison with a cold start now includes the packing.

## Cost

On CPUs, each update packs the experts, with a passing copy of one layer's. Elsewhere it makes one more walk over the model's modules.
