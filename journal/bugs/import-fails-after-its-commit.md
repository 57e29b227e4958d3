# An import failed after it had committed

## Found by

An independent tester who followed up leads (a model).

## How it showed

With standard output on a full disk or closed, `import` committed, and then exited with 8 or 5. Both say that nothing
changed, so a script imported again.

## Cause

A failed print was the command's result.

## Fix

Every command that has made a change exits with 0 if it can't print, and gives its result on standard error. Commands
whose output is their whole purpose, such as `ls` and `credential issue` without `--out`, still fail.

## Test

`a_change_that_cannot_be_printed_has_still_succeeded`, in `crates/cli/tests/import_faults.rs`.

## Cost

Nothing.
