# A process crashes when it frees shared memory after closing its reader

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

A worker fetched into `SharedMemory`, closed its reader, and closed the memory. With `torch.frombuffer` it died of SIGSEGV. With NumPy, closing the memory raised `BufferError`. No release had this bug.

## Cause

A thread summed the arrays after the first apply and for each roll call, and `close` didn't wait for it.

## Fix

[The sums for roll calls were undone](killed-reader-leaves-shared-arrays-mixed.md#an-attempt-that-was-undone).

## Test

`test_shared_memory_may_be_freed_once_its_reader_is_closed` in `python/tests/torch_sync/test_between_calls.py`. With the thread, its two cases failed in those two ways.

## Cost

The list of readers again misses another process's write to shared arrays.
