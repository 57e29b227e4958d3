# A job that had set its own archive succeeded with nothing archived

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A Ray block set an archive, saved a version and lost all its nodes. It ended with a warning, and no error.

## Cause

Only the voters knew of that archive, and [a job with none must end well without them](ray-job-without-an-archive-fails-at-its-end.md).

## Fix

Slurm's script and Ray's driver run `reshard job watch` from before the command's start. Its request waits at the leader, which answers it as it answers the
`configure`. If the watch has seen an archive, or was killed, the job fails when `job finish` exits with 10.

The first fix asked for the status every 5 s, and missed a job that lost its voters between two looks. A shorter period would only have made that rarer.

**What stays open.** A watch that is cut off from the voters learns nothing. It can't fail the job for its blindness, since every job that loses its voters ends blind.
The leader could refuse an archive until the watch has confirmed it, but a dead watch would then stop the job. That wasn't built. An archive that is named at the job's start has no gap.

Failing every job whose voters are silent at its end was built, with no watch at all. It passed the expected failure, but it brought back [a job with no archive that fails after one lost host](job-without-an-archive-hangs-at-its-end.md), so it was undone.
No rule at the job's end can serve both. In one run the voters die, and there is no archive. In the other they are cut off from the script's host at that same moment, take an archive from another host, and then die. The script sees the same in both.
The first takes one or two faults. The second takes a cut as well, and its folders stay, with a message that says so.

## Test

`test_a_job_that_has_set_its_own_archive_fails_if_no_voter_answers` in `python/tests/schedulers/test_finishing.py`, which stops the voters right after the `configure`.
`test_a_job_fails_though_its_watch_has_missed_its_archive` there is expected to fail.

## Cost

A new request, `AwaitArchive`, at feature level 2, and one process for each job until it has an archive. A job that has removed its archive again also fails if no voter answers.

## Closed in 0.7

[A job that named no archive at its start can't be given one](../a-job-names-its-archive.md), and the watch is gone.
`test_only_a_job_that_has_named_an_archive_gets_one_and_keeps_its_folders_if_it_is_killed` has replaced both tests.
