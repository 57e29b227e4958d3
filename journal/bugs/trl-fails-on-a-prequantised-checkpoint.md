# TRL couldn't publish a base that was saved quantised

## Found by

An independent tester of the last fixes to the connectors (a model).

## How it showed

QLoRA began from a checkpoint that bitsandbytes had already quantised, to 4 or 8 bits. The first sync raised a `NotImplementedError` with no text.

## Cause

To get the checkpoint's names, TRL has transformers reverse each conversion that loaded the model. The one that reads bitsandbytes' codes has no reverse.

## Fix

That call gets a copy of the model without those conversions. Its tensors are [dequantised by then](trl-publishes-a-quantised-base-wrongly.md).

## Test

`test_a_base_that_was_saved_quantised_is_published` in `python/tests/stacks/test_trl.py`. It doesn't need bitsandbytes.

## Cost

None.
