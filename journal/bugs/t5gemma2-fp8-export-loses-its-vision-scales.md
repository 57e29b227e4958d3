# T5Gemma 2's FP8 export loaded without the scales of its vision layers

## Found by

A developer (a model), in a sweep of 218 families.

## How it showed

Under transformers 5.18, the `fp8-block` export loaded with those weights about 5,000 times too large. Under 5.27 it was right.

## Cause

That release renames the vision tower's layers as if they were the text model's. It takes a plain weight under its own name after all, but not one that it has joined with its scales.
The tests swept `fp8-block` only under 5.27, and under 5.18 only the two presets that need the engines' packages.

## Fix

Those layers stay plain, unless the format is compressed-tensors' or a checkpoint's config lists the layers. Asking the trainer's transformers how it renames scales wouldn't do, since the loader may have another release.
The sweep now has `fp8-block` under both releases, and found no other family.

## Test

`test_so_it_is_in_blocks` in `python/tests/stacks/test_fleet_presets.py`.

## Cost

That vision tower is stored in bf16. The sweep takes four more minutes of one core.
