# Two presets' exports of Qwen4 lost scales

## Found by

A model, as a tester of the trainers' clients.

## How it showed

Dequantised, each `block_inject_weight` of an `fp8-channel` or `mxfp8` export was over 5,000 times too large.

## Cause

transformers 5.27 misses the parts of a layer whose name ends in `weight`, in every format of compressed-tensors. The rule covered only four bits.

## Fix

One function says whether transformers would lose a matrix's scales. A preset leaves such a matrix plain. A checkpoint's own list is followed, so that its engine goes on taking versions, and then the export is refused without `--as-stored`.

## Test

`test_a_model_and_its_dict_open_in_both_ways_or_only_as_stored` and `test_a_checkpoints_list_is_followed_for_its_engine_and_a_misread_export_refused` in `python/tests/torch_sync/test_quantised_families.py`.

## Cost

An engine that started from an earlier export refuses the preset's versions, until the trainer is given that export's `quantization_config`.
