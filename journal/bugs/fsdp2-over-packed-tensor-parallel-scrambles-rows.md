# FSDP2 over a packed weight scrambled its rows

**Fixed.** An independent tester of the PyTorch client (a model) found it.

## How it showed

A fused weight that tensor parallelism had cut as `_StridedShard`, and FSDP2 again, was saved with its rows in the order 0 1 4 5 8 9.

## Cause

`_StridedShard` means either "interleaved" or "cut after a later dimension of the mesh". Where torch couldn't decode an order, we took the placements from left to right. FSDP2 had cut last.

## Fix

Undecodable placements are refused if the order could matter: with two strided cuts of one axis, or an uneven one among several. Decoding them as FSDP2's would be a guess, since `distribute_tensor` gives the same placements and local shapes with other rows. The error says to have FSDP2 cut another axis, and the test checks that this is exact.

## Test

`test_cuts_whose_order_is_unknown_are_refused`, in `python/tests/torch_sync/test_sources.py`.

## Cost

A tensor that was cut literally by such placements must now be given as `Part`s.
