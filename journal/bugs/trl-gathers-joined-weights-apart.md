# A gathered model was refused if its checkpoint joins weights

## Found by

An independent tester of the clients and connectors (a model), as a lead.

## How it showed

`kimi_k25`, `hrm_text`, `lara_mini` and `qianfan_ocr` were refused, since a tensor "was yielded twice".

## Cause

TRL reverses a conversion for one tensor at a time, so `q_proj`, `k_proj` and `v_proj` each became `qkv`.

## Fix

The tensors of one conversion wait for each other, and are converted together.

## Test

`test_a_gathered_model_is_quantised_as_the_model_itself_is` in `python/tests/stacks/test_trl.py`.

## Cost

A copy of one such group at a time.
