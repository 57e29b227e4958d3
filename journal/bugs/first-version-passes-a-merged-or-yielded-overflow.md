# A first version passed an overflow in a merged, yielded or sharded weight

## Found by

A model, as a tester of [the first step's check](first-version-passes-an-overflow.md).

## How it showed

An infinite weight committed in a first version with `merge_lora=True`, from a generator of parameters, and from a dict of FSDP2's parameters. Readers got it.

## Cause

The check passed over tensors whose memory isn't what is published: merged ones and wrappers. And it asked each tensor whether it requires a gradient, which neither a generator's copy nor a DTensor's shard does.

## Fix

It searches the host buffers of such tensors. A merged weight counts as trained, a DTensor answers for its shard, and a generator's copies note which of the originals required a gradient.

## Test

`test_a_merged_weight_may_not_overflow_in_a_first_version`, and its neighbours for a yielded and a sharded parameter, in `python/tests/torch_sync/test_diverged.py`.

## Cost

Two more reads of those tensors in each publisher's first step.
