# A map shuffles Blackwell's experts on the host

## Found by

A model, as a tester.

## How it showed

With kernels stubbed, all of a bf16 mixture's experts were read from strided host tensors. For Qwen3-30B-A3B that came to 19 s of one core in each pause.

## Cause

The map folds the kernel's shuffle into its copies, and torch gathers a strided source on the host before it sends it. Two more cases were found by reading. torch casts an f32 source on the device, in a copy of the whole tensor. And `flip` was no move, so FlashInfer's swap of two halves was replayed with two copies of a layer.

## Fix

A copy's axes are put in the order of its source, so that the device does the scattering. A source with gaps is sent as it lies. Casts and scatters go in parts of 64 MiB, in vLLM's planned copies too. A `flip` of up to eight parts is a move. None of it has run on a GPU.

## Test

`test_uploads.py`, and the last two tests of `test_live_maps.py`.
