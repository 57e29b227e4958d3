# SGLang's draft rounds a preset's plain layers to FP8

## Found by

A test that overwrote a draft's tensors, and found one that no update mended.

## How it showed

With `fp8-block`, the draft of a DeepSeek had the lowest f32 as the scales of `fused_qkv_a_proj_with_mqa`, so its guesses could be of no use. A cold start from the export had the same, so the comparison with one passed.

## Cause

A preset leaves that layer plain if its rows are no whole blocks, and lists it as `model.layers.N...`. SGLang calls its draft's block `model.decoder`, and renames the list only if N is 61.

## Fix

A preset also lists the plain layers of an MTP block under `model.decoder`. So does a config that the user gives, whose plain layers stay the same.

## Test

`test_a_draft_in_fp8_equals_a_cold_start`, which now looks for scales that nothing has loaded, in both engines.
