# A read wrote to memory that another thread had freed

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

Another thread called `storage.resize_(0)` just after `apply` had begun to copy. The process crashed, or another tensor
was overwritten.

## Cause

The same as [for a publish](freed-storage-is-published.md).

## Fix

The same loan. A read has one more case: a storage that is moved in mid-write takes a copy of half-written memory with
it. So a read looks at its loans afterwards. If one has moved, it raises `InvalidArgument`, and `reader.version` is
`None`.

## Test

`test_memory_outlasts_a_thread_that_frees_or_moves_it_during_a_read` in `python/tests/torch_sync/test_storages.py`. At
first it failed once in about ten runs on a busy machine: nodes that had been sent SIGSTOP served a whole read before
they stopped. The tests' `paused()` now waits until they have.

## Cost

One more call for each tensor.
