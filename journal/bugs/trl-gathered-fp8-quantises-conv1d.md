# FP8 of a gathered model took layers that load without their scales

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

An `fp8-channel` export of a 4-bit GPT-2 had logits that were off by over 2. In a sweep of families, `mistral_large4`'s permuted vision weights loaded 5,000 times too large.

## Cause

The rules for which layers stay plain ask the model, and a generator has none.

## Fix

The gathered source's scan has the model, and the keys that each name was made from, as the walk saw them. A layer that quantising has replaced counts as its old class. GPT-2 has nothing left to quantise, and is refused as it is with plain shards.

## Test

`test_a_gathered_model_is_quantised_as_the_model_itself_is` in `python/tests/stacks/test_trl.py`.

## Cost

Those layers stay plain, so such a version is larger.
