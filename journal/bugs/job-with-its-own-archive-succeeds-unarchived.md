# A job that had set its own archive succeeded with nothing archived

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

A Ray block set an archive, saved a version and lost all its nodes. It ended with a warning, and no error.

## Cause

Only the voters knew of that archive, and the job took their silence for a no, so that [a job with none would end well without them](ray-job-without-an-archive-fails-at-its-end.md).

## Fix

A job succeeds only if `job finish` has. If too few voters answer, Ray's block raises `Unavailable`, and Slurm's script exits with 5, or with its command's status if that has failed. The folders stay.

Two earlier fixes tried to tell the two kinds of job apart, and are gone:

| Option | Outcome |
|---|---|
| Ask for the status every 5 s | It missed a job that lost its voters between two looks. |
| A process beside the script that waits at the leader for news of an archive | It missed an archive that was set while it was cut off. To it, that looks the same as the voters' end in a job with no archive. |
| The leader refuses an archive until that process has confirmed it | Not built: it takes a new log entry, and a dead or slow process would stop the job's `configure`. |

## Test

`test_a_job_that_has_set_its_own_archive_fails_if_no_voter_answers` in `python/tests/schedulers/test_finishing.py`, in which only the voters can hear of the archive.
The end of `test_a_job_brings_a_cluster_that_outlives_a_node_and_leaves_nothing` in `python/tests/stacks/test_ray.py`.

## Cost

A job with no archive also fails if it has lost most of its voters, as in 0.5. It waits 15 s for them, where 0.5 waited 30 minutes.
