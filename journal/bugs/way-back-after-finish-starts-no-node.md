# The way back after an upgrade's finish starts no node

## Found by

An independent tester of the operator's tools (a model).

## How it showed

After `upgrade --finish`, the operator installed the old release and restored every node from an earlier backup. The script stopped at "most logs can't be read", with all nodes down.

## Cause

The script left the folder's file `level`. A backup from level 1 has none to replace it, so the old release refused the folder.

## Fix

The script deletes that file with the others.

## Test

`test_a_backup_from_before_an_upgrade_is_unpacked_without_the_later_level` in `python/tests/faults/test_backup_recipes.py`.

## Cost

A copied script must be copied again.
