# A voter without a store has no backup

## Found by

A developer (a model), who ran `scripts/recipes`.

## How it showed

The guide's script said `NO BACKUP` for that host, and the restore then refused to begin.

## Cause

An earlier fix has the script skip a host whose disk is absent. It wanted a label in `extents/` on every host.

## Fix

A host whose `node.toml` says `store = false` needs none. Going by the folder's own label was tried first, but that still lists a part whose role has been given up.

## Test

`test_a_voter_without_a_store_has_a_backup` in `python/tests/faults/test_backup_recipes.py`.

## Cost

None.
