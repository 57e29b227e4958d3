# A first version passed a weight that had overflowed

## Found by

A model, reading the documented limits.

## How it showed

An infinite weight committed in a model's first version, and in the publish that changed its shape or dtype. A device also passed a NaN that the newest version had already.

## Cause

An infinity is judged by the newest version's value, to spare masks, and there was none. A device screens only what differs from that version.

## Fix

A publisher's first step is searched in torch, as it is to be stored. A tensor that is trained may have no infinity, since no mask is trained, and one on a device may have no NaN. A new shape or dtype needs a new publisher, so that is covered too.

A dict of detached tensors, or a frozen weight, doesn't say that it is no mask. An infinity in its first version still passes.

## Test

`test_a_trained_weight_may_not_be_infinite_in_a_first_version` and `test_a_nan_that_the_newest_version_has_too_is_refused` in `python/tests/torch_sync/test_diverged.py`. The device is simulated.

## Cost

Two more reads of those tensors in each publisher's first step. A parameter that is infinite by design needs `allow_nonfinite=True`.
