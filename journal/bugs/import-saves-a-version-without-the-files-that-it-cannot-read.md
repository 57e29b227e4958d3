# An import left out the files that it couldn't read

## Found by

A model, as a tester of the operator's tools.

## How it showed

A checkpoint had a chat template and a subfolder that only another user could read. The import exited with 0, and its export had neither.

## Cause

Any error of a local disk counted as a file that is too large, or missing. An export likewise took an unreadable index for none, and would have left its shards.

## Fix

Only a file that is over the limits or isn't there is left out, with a warning. Any other error fails the import. A file that can't be looked at counts as there, so an export meets the error too.

## Test

`a_file_that_cannot_be_read_is_never_taken_for_missing` in `testing/system/tests/commands/export_faults.rs`.

## Cost

An unreadable file that the model doesn't need also fails the import.
