# torch's stager saved wrong values

## Found by

The documents admitted it, and an independent tester (a model) wrote a script for it.

## How it showed

With `async_stager=DefaultStager()`, a weight of torchao's float8 training was saved as uninitialised memory, and a
negated view with the other sign. torch's files do the same.

## Cause

That stager copies each tensor's storage, whether or not it holds the values. The back end saw only the copies.

## Fix

The wrapping stager of [Seeing a save begin](../seeing-a-save-begin.md) looks through each top-level value first, with a
pickler that stops at tensors. It copies those that hold such a tensor itself, and gives the caller's stager the rest.
Refusing other stagers would have ended programs that the manual allowed.

## Test

`test_torchs_stager_loses_no_values`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

Those values are copied before `async_save` returns, and not in the background.
