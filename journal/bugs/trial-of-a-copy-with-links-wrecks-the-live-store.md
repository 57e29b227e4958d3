# A refused `restore` had renamed a running store's files

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`extents/` was a link, which `cp -a` kept. `restore` exited with 4, and the real cluster then called every version lost.

## Cause

The files were renamed before `extents/` was locked.

## Fix

That of [the same bug for the log](trial-of-a-copy-with-links-takes-the-live-log.md).

## Test

`no_command_on_a_copy_changes_the_original_through_a_link` in `crates/node/src/folder/tests.rs`.

## Cost

None beyond that fix's.
