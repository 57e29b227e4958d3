# A tensor can't be offloaded after a fetch

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

A target had one shared tensor. Between calls, `untyped_storage().resize_(0)` of a private one raised "Trying to resize storage that is not resizable", in 8 of 10 tries. No release had this bug.

## Cause

The thread that summed shared tensors for roll calls borrowed all of the target's, and a borrowed storage can't be resized.

## Fix

[The sums for roll calls were undone](killed-reader-leaves-shared-arrays-mixed.md#an-attempt-that-was-undone). Waiting for the sum in `close` wouldn't have helped.

## Test

`test_a_tensor_beside_a_shared_one_may_be_offloaded_after_a_fetch` in `python/tests/torch_sync/test_between_calls.py`. With the thread, it failed with that error.

## Cost

The list of readers again misses another process's write to shared arrays.
