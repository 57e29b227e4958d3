# A killed export's late mark overwrites a later export's weights

## Found by

An independent tester of the exports' and imports' fixes (a model).

## How it showed

An export was killed while the write that spoils `model.safetensors` was on its way. The lock was deleted by hand, and another machine exported the old weights again. The write then arrived, and left 171 bytes.

## Cause

[The last fix](late-delete-removes-identical-weights.md) had only moved the bug one request earlier. The write's condition is an ETag, which comes back with the same bytes. A small file's write had the same gap.

## Fix

No condition on bytes can close that. These writes are uploads in parts, which can be aborted, and only the lock's holder makes them. So each new holder lists the unfinished uploads to its own files, and aborts the small files' and the marks.

Aborting all of them would break a live export, which sends its weights before it takes the lock. So a killed export's late completion of real weights, or of a file that the next export lacks, can still arrive after an export on another machine. That is part of [its leftovers](killed-exports-and-jobs-leave-files.md), and so is any write on a server that lists no uploads.

## Test

`a_killed_exports_late_write_harms_no_export_on_another_machine` in `crates/cli/tests/remote/bucket.rs`.

## Cost

One more request for each file of an export, but for shards with random names.
