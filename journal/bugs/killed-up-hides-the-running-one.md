# A killed `up` hid the one that still ran

## Found by

An independent tester who followed up leads (a model).

## How it showed

Of two local clusters the newer got SIGKILL. Clients went on asking it.

## Cause

Its `up.url` stayed, and the other took the file only if there was none.

## Fix

The owner keeps the file locked, and another `up` takes over a file that nobody has locked.

## Test

`a_running_cluster_takes_over_from_one_that_was_killed`, in `crates/cli/tests/up.rs`.

## Cost

Nothing.
