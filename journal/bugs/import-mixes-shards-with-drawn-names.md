# An import mixes shards that have an export's random names

## Found by

An independent tester of the exports' and imports' fixes (a model).

## How it showed

Another tool overwrote an export's shards under their own names, 2 s apart. An import in between didn't wait, and committed a mixture.

## Cause

An earlier fix spared such shards the wait, on the guess that nothing else would write those names.

## Fix

They are spared only while none is newer than the index, which an export writes last.

## Test

`an_import_waits_for_an_upload_over_an_exports_shards` in `crates/cli/tests/remote/bucket.rs`.

## Cost

A copy of such an export may take 5 s longer to import.
