# A job resumes a commit that was discarded

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A force parked a commit that the lost voters had archived as version 4. The operator discarded it, and pushed version 3. The next job resumed version 4.

## Cause

`discard` leaves no mark in the bucket, where version 4 is still the newest.

## Fix

Open. One way was weighed, and not built: the parked commit could remember the number that it would have had, and `discard` could mark that as removed.
But a mark names only a series and a number. The lost voters may have given that number to another commit and acknowledged it, and the mark would hide its only copy from the next job.
A safe mark must name the manifest's id, which takes a new kind of object in the bucket.

Any version that is archived after the force supersedes the discarded one, so a `revert` to the version that should be resumed mends it.

## Test

`the_bucket_hears_that_a_parked_commit_was_discarded` in `crates/proto/tests/proto/archives.rs` is expected to fail.

## Cost

None.

## Closed in 0.7

[A force now stops the archives](../a-force-stops-the-archives.md). `configure --archive` refuses while the bucket has the commit, and `--overrule-lost` marks it as removed. The mark is safe now, since the operator has been told which versions it hides.
`after_a_force_the_next_job_gets_just_the_clusters_newest_version_and_pins` in `crates/leader/tests/forced_archives.rs` has replaced the expected failure.
