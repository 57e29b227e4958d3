# DoRA on a sharded embedding was merged wrongly

## Found by

An independent tester of the clients of release 0.4.0 (a model).

## How it showed

With two FSDP2 ranks, the published embedding was 1.3 to 1.5 times too large.

## Cause

PEFT's variant for embeddings is a subclass of the one for linear layers, whose norm runs along a row. An embedding's
runs over the vocabulary, and each rank took it with zeros for the others' rows.

## Fix

Such a layer's base weight is gathered with the adapter's tensors.

## Test

`test_each_rank_merges_its_own_shard`, in `python/tests/torch_sync/test_lora.py`.

## Cost

Each publish of such a model gathers the embedding.
