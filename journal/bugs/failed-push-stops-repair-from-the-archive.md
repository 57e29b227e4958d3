# A push that found its version removed stopped repair from the archive

## Found by

An independent tester of the fixes to the core (a model).

## How it showed

A job had removed a lasting cluster's version from the archive, so that cluster's `push` [failed](restored-backups-versions-stay-removed.md). It then lost both copies of an extent, and repair left the version lost, though the bucket had all of it.

## Cause

The push failed by skipping the version, which also struck it from those that repair looks at.

## Fix

The finding has an entry of its own. The version counts as skipped for callers, and stays a source for repair.

The same tester's `job_finish_advises_a_revert_that_it_refuses` showed that the error named only `revert`, which a finished job refuses. It now also names `archive restore --version` in the next job.

## Test

`a_version_whose_push_finds_it_removed_is_skipped_and_stays_a_source_for_repair` in `crates/proto/tests/proto/archives.rs`.

## Cost

A new entry and an optional field in the catalog, both at feature level 2.
