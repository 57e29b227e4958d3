# A wait that times out confirms no reader of large shared memory

## Found by

An independent tester of the readers' fixes (a model).

## How it showed

One of two workers was missing. Waits of 10 to 12 s gave `confirmed == []`, and said that the healthy one didn't answer. Waits of 0.3 s for that one alone never succeeded. Its 2.7 GB, with a load hook, took 3.1 s to sum. No release had this bug.

## Cause

The reader summed its memory before it answered a roll call. A wait's last roll call lasts 0.5 s, and answers to earlier ones don't count.

## Fix

[The sums for roll calls were undone](killed-reader-leaves-shared-arrays-mixed.md#an-attempt-that-was-undone), so a reader answers at once.

## Test

None of its own, since the code is gone. The tester's script no longer shows it.

## Cost

The list of readers again misses another process's write to shared arrays.
