# A new tensor at a freed one's address was refused

## Found by

An independent tester of the connectors (a model).

## How it showed

A worker freed a weight's storage and later gave the parameter a new tensor, which often got the old address. Every
fetch then said that its memory was freed.

## Cause

Tensors were told apart by address, and the shards kept their views of the old storage.

## Fix

The change that lets offloading free memory had mended it: shards point at nothing between calls, and at the present
tensors during one. It had no test for this case.

## Test

`test_a_new_tensor_at_a_freed_ones_address_is_used`, in `python/tests/torch_sync/test_offloading.py`.

## Cost

None.
