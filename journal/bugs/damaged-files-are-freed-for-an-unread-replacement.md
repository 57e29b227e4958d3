# Damaged files were freed for replacements that were never read back

## Found by

A design review (a model) by reading, and then a tester of the core (a model) on real processes.

## How it showed

Both files of a version with `durability="memory"` were damaged in different blocks. The stores pieced the extent together while their disks were full. Later the disks spoiled what was written, and both damaged files went. The version was lost.

## Cause

Of four ways in which a replacement is written, only repair's read it back. A file counted as checked because this process had written it.

## Fix

`Index::free_replaced`, which all of them pass, frees nothing until every file of the replacing chain has been read back. The task that writes late replacements does that reading for any path that hasn't.

With that alone the version was still lost. Each store now had two files in quarantine, and offered only the newer, spoiled one to be joined with the other store's. It now offers each in turn.

A check in `ExtentCopy::save` was the other choice. It would read back every put for as long as a store that has once seen damage runs.

## Test

`a_damaged_file_goes_only_once_its_replacement_is_read_back_whoever_writes_that` and `a_spoiled_replacement_hides_no_earlier_file_from_repair` in `crates/store/src/chain_tests.rs`.

## Cost

A damaged file may stay for 5 s longer.
