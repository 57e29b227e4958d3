# A job deleted its unarchived versions after a pause at its end

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job's command had set an archive with `configure`. One node of two was paused for 20 s as the command ended. The job exited with 0, and versions 11 to 13 were gone.

## Cause

With no model named, `finish` took 15 s of silence for proof that there was nothing to archive.

## Fix

Any voter that knows of an archive says so, even without a leader, and `finish` then waits and fails as it does for a named model. Only a leader can say that there is none. If neither answer comes, `finish` exits with 10: the job keeps its command's status, and the folders stay.

## Test

`no_job_is_finished_without_its_catalog_and_one_with_an_archive_fails` in `crates/cli/tests/scenarios/resuming.rs`, and `test_a_job_whose_cluster_is_silent_keeps_its_folders` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job without an archive leaves its folders if most of its voters are silent at its end.
