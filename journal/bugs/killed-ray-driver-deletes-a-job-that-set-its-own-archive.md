# A killed Ray driver deleted a job that had set its own archive

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A Ray block set its archive with `store.configure`, saved 15 versions of which the bucket had the tenth, and got SIGKILL. Every folder was deleted.

## Cause

A node whose job ends without a word kept its folder only if `$RESHARD_JOB_ARCHIVE` was set. The same held at SIGTERM under any other scheduler.

## Fix

Each `job node` that would delete its folder waits at the leader for news of an archive, as [the job's script does](job-with-its-own-archive-succeeds-unarchived.md). Once it has heard of one, only the line `delete` deletes the folder.

To ask at the end is too late, since the voters end at the same moment. To keep every folder would fill the disks of killed jobs that have nothing to save.

## Test

`test_nodes_that_have_heard_of_an_archive_keep_their_folders_if_their_job_is_killed` in `python/tests/schedulers/test_finishing.py`.

## Cost

Without `--keep` and without an archive, each host sends the leader one request every 2 s. A host that has been cut off ever since the archive was set still deletes its folder.
