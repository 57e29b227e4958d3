# One rank's bad `meta` left the others waiting in a save

## Found by

An independent tester of a fix (a model), before any release had the bug.

## How it showed

One rank gave a `meta` that isn't JSON. It raised, and the other ranks waited for it.

## Cause

[Copying `meta` at the call](async-save-takes-later-meta.md) also checked it, before the ranks had met.

## Fix

The copy no longer raises. The publish refuses that `meta`, and all ranks hear of it.

## Test

`test_bad_meta_on_one_rank_raises_on_all`, in `python/tests/torch_sync/test_checkpoint_steps.py`.

## Cost

None.
