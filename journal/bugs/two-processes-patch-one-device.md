# Two processes that patched the same GPU memory spoiled it

## Found by

A reader of the documents (a model), from their caveats.

## How it showed

With `RESHARD_ON_DEVICE=1`, both found the old version, and both added the steps. Their calls returned the new version over wrong weights.

## Cause

Adding is [not idempotent](../shared-memory.md), and a device's memory was taken to be private.

## Fix

A patch on a device is summed afterwards, and pieces that are wrong are pulled whole. Whoever writes last also sums last, so the memory is exact once all calls have returned.
Detecting shared memory wouldn't do, since the process that exported it has an ordinary tensor.

## Test

`test_steps_that_another_process_adds_to_the_same_device_memory_are_undone` in `python/tests/torch_sync/test_other_mappings.py`. It adds the steps twice in one process, and has run only on the simulated device.

## Cost

One more sum on the device in each such pause. It was not timed.
