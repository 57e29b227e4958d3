# A disk that failed under a spill file left the arrays part old and part new

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

The node's file system was shut down in the middle of `apply`. Both stores had the version.

## Cause

A read of the file that failed ended the call.

## Fix

The write goes on with what the stores send in the file's place, as [for a bad bit](spill-damaged-before-apply.md).

## Test

`a_large_spill_file_is_checked_first_and_mended_in_mid_write` in `crates/cli/tests/scenarios/spills.rs`.

## Cost

None without a failure.
