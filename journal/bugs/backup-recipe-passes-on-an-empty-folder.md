# An empty folder replaced the last backup

## Found by

An independent tester of the operator's tools (a model).

## How it showed

With another `dir`, or an absent disk, the recipe packed nothing and printed nothing. A restore then stopped half way,
with every node down.

## Cause

Neither recipe looked into the folder or the archive.

## Fix

A backup needs the labels of all three parts, and the restore reads each archive for its label before it stops a node.

## Test

`test_an_absent_disk_replaces_no_backup` in `python/tests/faults/test_backup_recipes.py`, which runs the manual's text.

## Cost

None.
