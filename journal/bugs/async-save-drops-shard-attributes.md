# `async_save` lost the attributes that make a tensor a shard

## Found by

An independent tester (a model) suspected it from reading the code. The test below reproduced it.

## How it showed

A plain tensor with the attributes of torch's `CheckpointableTensor` was saved as a whole one, so the checkpoint had one
rank's shard only.

## Cause

The copy of a negated or wrapped tensor had no attributes, and no tensor keeps them on its way to torch's saving
process.

## Fix

Each copy gets the four attributes, and the staged state carries them beside the tensors when it is pickled.

## Test

`test_torchs_saving_process_knows_the_order_the_shards_and_the_missed_saves`, in
`python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

In process mode, what isn't a tensor is pickled once more.
