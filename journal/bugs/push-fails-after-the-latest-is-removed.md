# A push failed after the latest version was removed

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`archive push MODEL` exited with 3 after `rm` of the latest version, though older ones were there.

## Cause

It asked for the highest number ever committed.

## Fix

If that was removed, it takes the newest version that exists. A lost one is still an error.

## Test

`a_push_takes_the_newest_version_that_exists` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

None.
