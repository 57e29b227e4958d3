# A failed backup left archives of two ages

## Found by

A tester of the operator's tools (a model), by reading the recipe.

## How it showed

If one host failed, it kept its last `backup.tar` while the others replaced theirs. A restore would take that set, whose stores and logs don't agree, and the last whole backup was gone.

## Cause

Each host replaced its archive as soon as it had packed.

## Fix

All hosts pack first, and replace their archives only if none has failed.

## Test

`test_an_absent_disk_replaces_no_backup` in `python/tests/faults/test_backup_recipes.py`.

## Cost

A host that is gone for good must be left out of the loop.
