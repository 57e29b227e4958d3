# Engines on recent GPUs quantised FP8 blocks again

## Found by

A tester who compared the engines' loaders with their sources (a model).

## How it showed

vLLM's own function for Hopper and Blackwell, run on a CPU, changed 93% of a version's codes. The error rose from 2.64% to 3.71%, while the guide said that readers get the bits that they serve.

## Cause

DeepGEMM wants scales that are powers of two, so the engine dequantises each block and rounds it again. That loses nothing only if the scale is one already.

## Fix

`fp8-block` has `scale_fmt="ue8m0"`, whose error is 2.65%. A server that is asked for its format adds that setting if vLLM says that it requantises, and one such replica decides for all.

We considered powers of two for every config of blocks. At first we kept to the caller's, and the guide said what to add. But most checkpoints' configs have no `scale_fmt`, and a power of two is a valid scale for any reader. So blocks of 128 × 128 now get those unless the config says `"float"`.

## Test

`test_a_server_with_deep_gemm_asks_for_scales_that_it_leaves_as_they_are`, which runs vLLM's function on the published tensors. Nothing has run on a GPU.

## Cost

The preset's bits differ from those of 0.6, so its first version comes whole. An engine may still halve a scale and double its codes, which keeps the values.
