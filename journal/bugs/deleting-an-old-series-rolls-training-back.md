# Deleting an old series rolls training back

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

One job saved steps 1 and 2, and a second went on to 6. A third restored version 1 by its id, and published nothing. Once the first job's series was deleted, the next job resumed from step 1, with exit code 0.

## Cause

A restored copy records the highest number of every series that it saw. `crates/archive/src/newest.rs` passes over the copy only while its original is listed. Without the original, the copy supersedes all the training that it saw.

## Fix

A copy [goes by its origin](../archive-descent.md#a-version-goes-by-its-origin), so whatever supersedes the original supersedes the copy. It supersedes what it saw only if it was the newest version.

## Test

`test_deleting_an_old_series_leaves_the_newest_version` in `python/tests/schedulers/test_resuming.py`.

## Cost

A restore by number or id also reads each series' last manifest.
