# Presets quantise an MTP layer's projection

## Found by

The first test that started an engine's draft model from a quantised export.

## How it showed

With `fp8-block`, vLLM's draft for DeepSeek-V3 failed at its start with `KeyError: 'model.layers.2.eh_proj.weight_scale_inv'`. SGLang's started.

## Cause

A preset took `eh_proj` for a linear layer of a numbered block. Most engines' drafts build it as a plain `nn.Linear`, whatever the format.

## Fix

Unless a checkpoint or an engine has chosen the layers, `eh_proj`, `mtp.fc` and `shared_head.head` stay plain, and the config lists them.

## Test

`test_a_draft_in_fp8_equals_a_cold_start`, for vLLM.
