# `merge_lora` accepted what it can't merge

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

With a LoRA on `FP8Linear`, or an activated LoRA, the first publish raised torch's or PEFT's bare error.

## Cause

FP8 passed for a plain floating-point dtype, and any variant of LoRA passed if it wasn't sharded.

## Fix

The constructor takes only listed dtypes and variants, and names the layer that it refuses.

## Test

`test_merge_lora_refuses_at_once_what_it_cannot_merge`, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

A variant that a later PEFT adds is refused until it is listed.
