# An export that just missed a lock exited with 3

## Found by

The developer of the exports' fixes (a model), by reading how two exports meet.

## How it showed

An export found another's lock, which was released a moment later. It exited with 3, as for a missing version, and not with 4.

## Cause

A refused conditional write reads the object, to see whether that is its own. The read's `NotFound` became the result.

## Fix

That is a `Conflict` too.

## Test

`an_export_that_meets_a_lock_just_before_its_release_is_a_conflict` in `crates/cli/tests/remote/bucket.rs`.

## Cost

None.
