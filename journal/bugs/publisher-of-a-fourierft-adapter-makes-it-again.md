# Making a `Publisher` of a FourierFT adapter took a second for each layer

## Found by

An independent tester of the connectors' fixes (a model).

## How it showed

Eight layers of 4096 by 4096 took 7 to 15 s.

## Cause

[The check of an adapter's config](export-has-an-edited-adapter-config.md) made the adapter again with real tensors. FourierFT shuffles as many numbers as the layer has weights.

## Fix

The adapter is made on the meta device, in 0.03 s for those layers.

That alone left BOFT and UniLoRA unchecked, since they read their own tensors. Making those in full on the CPU took BOFT 1.3 s, and a matrix of each layer's size. So they are made for one layer of each name and shape.

## Test

`test_checking_a_config_computes_nothing_of_a_layers_size` and the test after it, in `python/tests/torch_sync/test_adapter_bases.py`.

## Cost

For those two kinds, an edit that affects only other layers than the sampled ones goes unnoticed.
