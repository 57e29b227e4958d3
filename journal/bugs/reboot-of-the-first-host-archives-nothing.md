# A reboot of a job's first host archived nothing

## Found by

An independent tester of the jobs' fixes (a model).

## How it showed

The host was back before Slurm called it down. The requeued job started without the saved version.

## Cause

The shutdown had killed all nodes. The listener started them again only once Slurm had called the host down.

## Fix

Each host's listener starts its node whenever the script falls silent. A node that still runs keeps the new one out.

## Test

`test_a_job_is_archived_after_a_lost_rack_and_a_shutdown_that_slurm_has_not_noticed` in `python/tests/schedulers/test_finishing.py`.

## Cost

If a live script is silent while one of its nodes is down, the listener's node may take that folder, which then stays after the job.
