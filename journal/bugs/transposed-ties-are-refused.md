# A PEFT model with `ensure_weight_tying` couldn't be a target

## Found by

An independent tester of the clients (a model) gave the lead.

## How it showed

`Subscriber` raised `InvalidArgument`, since two destinations overlapped.

## Cause

PEFT makes the head's LoRA the transpose of the embedding's, in the same memory. Only tensors with equal strides counted
as tied.

## Fix

A whole matrix and its transpose are tied. One is written, after the version's two have been compared.

## Test

`test_a_lora_that_the_head_shares_transposed_is_fetched_and_compared`, in `python/tests/torch_sync/test_lora.py`.

## Cost

None.
