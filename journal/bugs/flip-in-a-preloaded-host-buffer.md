# A bit that flips in a subscriber's host buffer reaches the device

## Found by

A developer (a model), while fixing [flips in mirrors](flip-in-a-mirror-between-two-parts.md).

## How it showed

A `Subscriber` staged a version for tensors on an accelerator. A bit flipped in a host buffer before `apply`, or during the ranks' vote, and was uploaded with no error.

## Cause

`stage` fills those buffers, which counted as the caller's arrays from then on.

## Fix

Buffers that have waited are summed before the upload: in the check of a later `apply`, and after a vote of several ranks. If a sum is wrong, the staged version is applied to them again, which pulls what it must.
A reader that casts, or has had four dense versions in a row, has no sums for them, and always fills them again.

With `RESHARD_ON_DEVICE=1` there are no host buffers. What waits in the device's own memory has [a check of its own](flip-in-a-devices-lists.md).

## Test

`test_a_bit_that_flips_in_a_waiting_host_buffer_reaches_no_tensor` in `python/tests/torch_sync/test_accelerator.py`. All four cases failed before the fix. It has run only on the simulated device.

## Cost

One pass over the buffers in the pause for a later `apply`, and one for a vote. Without sums each pass is a copy. A single rank's `fetch` pays nothing. None of it was timed.
