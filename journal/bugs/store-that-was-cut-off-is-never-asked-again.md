# A store that had failed one read-back got no more copies

## Found by

An independent tester of the core (a model).

## How it showed

One of three stores was cut off for 5 s, just as a sparse version committed. Then the model was given three copies, or the other holder died before the version was saved.
Two minutes after the cut, `commit.wait()` still waited, and repair was overdue with no copy under way. In the second case the version had one copy. Release 0.5 does the same.

## Cause

A store that fails to read a version back is an obstacle, so repair replaces it and gives it no unsaved version of that model. Only a later pass or a restart cleared it. But once it was replaced it held nothing, and was never asked again.
If it was the only store that could take a copy, the version stayed unsaved, which in turn kept the record of the failure.

## Fix

A failure counts for 20 s, unless it is repeated. A holder is asked twice a second, so one that keeps failing stays an obstacle.

Forgetting the failure as soon as the store is replaced would be quicker. But repair could then pass a version back and forth between two stores that both fail, and never try a third.

## Test

`a_store_that_was_replaced_for_a_failed_pass_takes_copies_again` in `crates/proto/tests/proto/saving.rs`.

## Cost

A version that has no other store to go to waits for those 20 s. A store that always fails its read-backs may be given a copy again after each 20 s.

A slow copy doesn't make two failing stores pass a version back and forth. The first is asked until it is replaced, so its 20 s start when the copy ends. The second is an obstacle 3 s after its first failure, and repair picks the next store then.
By reading, the version can still come back to the first if the second takes most of those 20 s to fail, or if a third store fails too after a slow copy. It stays committed meanwhile, but unsaved. Neither case was run.
