# SGLang refuses every version in `fp8-channel`

## Found by

A test of a draft model in that preset. The draft had no part in it: any model failed, and no test had updated SGLang in that format.

## How it showed

The first version after a start was refused with `Attempted to load weight (torch.Size([256, 512])) into parameter (torch.Size([512, 256]))`. The old weights served on.

## Cause

After a load, SGLang replaces each linear layer's weight by a transposed parameter that has no loader. Its updates have a step that undoes such processing, but not for these layers.

## Fix

A hook keeps each parameter that this processing replaces, if the new one has the same memory. A load puts those back, and its end transposes them again. That costs no memory, and no address moves.

Making new parameters with the usual loaders would need no hook. But some models give a weight a loader of their own, which would be lost in silence.

## Tests

The case "FP8 rows" in `test_sglang_live.py`, and `test_a_draft_in_fp8_equals_a_cold_start[fp8-channel]`. They compare weights, since SGLang can't compute in this format on CPUs.

## What remains

Where the processing makes new memory, as for AMD's kernels or one scale for a whole tensor, nothing is kept, and the layer has no loader as before.
