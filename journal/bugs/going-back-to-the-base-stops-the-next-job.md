# Going back to the base stopped the next job

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A run began from the newest version of another prefix. A later job restored that again, and ended. Each next job had a `Conflict`.

## Cause

The base was the newest in its own prefix, so the restore counted as a copy that supersedes all that the job had seen. The run
superseded that same base.

## Fix

A restore over a copy is a copy only if it is the newest of the archive from which that copy came. The catalog now decides that, and the command no longer does.
Comparing the series that the two restores saw would need no URL. On paper it turned a job that only reads into a rival, once a series was deleted.

## Test

`going_back_to_the_newest_version_of_another_archive_is_a_rollback` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

The commit of a restore has a hash of the URL. A copy of a bucket under another URL counts as another archive.
