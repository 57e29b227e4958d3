# An import fenced a trainer and then failed

## Found by

The documents admitted it.

## How it showed

An import that the stores had no room for ended the model's running writer group, and then failed with `Full`.

## Cause

Opening a writer fences, and the checks before that didn't include room.

## Fix

The cluster's status now has each store's room. If the model has writers and is kept on disk, the import first checks that two
copies fit on different hosts. Without writers it leaves that to the stores, whose answer is exact.

This narrows the bug and doesn't close it. The import can still fence and then fail:

- if it only just fits, or the room, the number or the pin is taken after the check;
- if the model has memory durability, or the credential is for some models and so is told no store's room;
- if stores or the import itself die meanwhile.

Closing it takes a writer group that fences at its first commit. Stores take extents only from open groups, and a model has one, so that
changes the commit protocol. It was not tried. No version is lost or wrong: the trainer gets `Conflict`, and opens its writers again.

## Test

`an_import_that_the_stores_have_no_room_for_fences_nobody`, in `crates/cli/tests/import_refusals.rs`. What remains is an expected failure in
`python/tests/faults/test_imports.py`.

## Cost

One more field in the status of protocol 4.
