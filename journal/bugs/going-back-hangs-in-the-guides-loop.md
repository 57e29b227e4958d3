# Going back to 0.5 hung in the guide's loop

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With the old wheel installed, the loop of restarts never got past its first host.

## Cause

The guide pointed to a loop that waits for `status --check-restart`, and 0.5 has no such flag.

## Fix

The guide says to use `--check` there.

## Test

None, since only the guide was wrong.

## Cost

None.
