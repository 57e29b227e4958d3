# Ctrl-C before the swap still replaced the checkpoint

## Found by

An independent tester of field conditions (a model).

## How it showed

A signal during the syncs, which take as long as the disk needs for the model, was passed over. The export replaced the
old checkpoint, and then exited with 130 and printed nothing.

## Cause

The command sees a signal only where it awaits, and it awaited nothing between the syncs and the swap. After the swap it
awaited the release of its hold, and the signal won there.

## Fix

The handler itself sets a flag, and the export looks at it after the last sync. From that point on signals are ignored,
so the exit code says what happened. One more await would not have been enough: Tokio tells of a signal from another
thread, some time later. An import likewise finishes once its version has committed.

## Test

`ctrl_c_at_any_sync_either_changes_nothing_or_lets_the_export_succeed` and
`ctrl_c_while_one_file_is_synced_leaves_the_old_one`, in `crates/cli/tests/export_faults.rs`.

## Cost

One small dependency, `signal-hook`.
