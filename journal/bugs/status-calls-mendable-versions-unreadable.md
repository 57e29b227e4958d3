# `status` called a version unreadable that parity mends

## Found by

An independent tester of the core (a model).

## How it showed

With one bad block in each copy, `status` named the version as unreadable before and after a read that gave the right bytes. That lasted until repair had rewritten a copy,
and the guide has operators remove such versions.

## Cause

The status took a file in quarantine for no copy at once. Reads and reverts first ask whether repair has failed.

## Fix

Such an extent counts as unknown until repair has failed on those same files. `status --check` fails meanwhile, as before.

## Test

`a_version_with_two_damaged_copies_is_called_unreadable_only_once_repair_has_failed`, in `crates/proto/tests/proto/repairs.rs`.

## Cost

A version that is really lost to damage is named a few seconds later.
