# A removed voter that started again failed the check for ever

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A voter was removed by the guide, and its service started at the next boot. It stored extents, but `status --check` called it "starting
or stopping" for good, so a rolling restart never ended.

## Cause

A node is ready once its voter has caught up, and no leader sends a removed voter anything.

## Fix

A voter also counts as recovered once the leader has said that it was removed, or once it knows that a force has left it out.

## Test

`test_a_removed_voter_that_starts_again_only_stores` in `python/tests/faults/test_copied_folders.py`.

## Cost

None.
