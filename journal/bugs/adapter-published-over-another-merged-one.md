# An adapter was published over another that was merged

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

After `merge_adapter(["sft"])`, the active adapter was published alone, and the worker was off by 0.352.

## Cause

A publish of an adapter let any adapter be merged.

## Fix

Only the published one may be.

## Test

`test_another_merged_adapter_is_refused`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

None.
