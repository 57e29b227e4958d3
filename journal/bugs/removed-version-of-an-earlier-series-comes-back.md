# A removed version of an earlier series comes back

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

A job resumed from version 2, removed it, and finished with 0. The next job resumed from version 2. A default `restore` also gave a version that was removed after `--no-archive` and `--archive`.

## Cause

The catalog marks a removal only in the present series, and only if the version was due there. Neither the model's earlier series nor a restored version's original gets the mark.

## Fix

The mark names the version's [origin](../archive-descent.md#a-version-goes-by-its-origin), and counts for all its copies. It goes to both the origin's series and the remover's, so either may be deleted. A model remembers its last 4,096 removals, and each new series marks them again.

## Test

`test_a_resumed_version_that_was_removed_stays_away` in `python/tests/schedulers/test_resuming.py`, and `a_removal_counts_in_every_series_whichever_is_deleted` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

Two more small objects for each such removal.
