# Open: another thread can free a shared tensor's storage during a copy

## Found by

Its author, while fixing [the opposite bug](bug-publish-unshares-shared-tensor.md).

## How it showed

A thread calls `resize_` on the storage of a tensor in shared memory while a call copies it. The mapping goes, and the
process crashes or the copy uses whatever is mapped there next.

## Cause

Only [a loan](bug-freed-storage-is-published.md) keeps a storage's memory, and a lender doesn't look shared.

## Fix

None. Other threads must leave such a tensor alone during a call.

## Tried and rejected

Lending it all the same, which broke correct programs.

## Test

`test_a_shared_storage_cannot_be_freed_during_a_call` in `python/tests/torch_sync/test_open_edges.py`, which is expected
to fail.
