# Without a quorum, import and export waited for half an hour

## Found by

An independent tester of field conditions (a model).

## How it showed

With two of three voters dead, both commands printed nothing for 30 minutes, where `ls` gave up after 15 s.

## Cause

They gave their calls to the catalog the timeout that is meant for moving a model's bytes.

## Fix

The hold, the checks before an import, and opening and closing its writers take the ordinary timeout.

## Test

`without_a_quorum_import_and_export_give_up_as_other_commands_do`, in `crates/cli/tests/import_faults.rs`.

## Cost

An import waits 15 s for two stores by default, no longer 120.
