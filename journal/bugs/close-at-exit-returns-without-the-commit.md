# `close()` in an exit handler succeeded with no version

## Found by

An independent tester of clients under stress (a model).

## How it showed

With `close` in an exit handler that ran after reshard's own, a commit that failed or took over 3 s passed for saved, and the job
exited with 0.

## Cause

reshard's handler closed every handle, the commits' too. `close` took any error in getting at a commit for "nothing to wait for",
which is right only in a forked child.

## Fix

A commit's handle outlasts the exit's handler, and the exiting thread may still wait on it. Only a forked child takes a commit for
settled. Raising "can't tell" would have been honest too, but would have lost the version.

## Test

`test_close_in_an_exit_handler_after_reshards_own_waits_for_the_commit` in `python/tests/test_process.py`.

## Cost

An exit whose handler calls `close()` waits for up to that call's timeout.
