# A job that its predecessor submitted resumed an old version

## Found by

A tester of the deployments (a model), under a real Slurm.

## How it showed

The first job saved step 10 and submitted the second, which resumed step 1 without a word. The third then failed on two newest versions.

## Cause

A job waited only for others that Slurm was ending. One that uploads its last versions after its command still counts as running.

## Fix

A job waits, with no limit, for each running job of its user that shares a model of the same archive and either has submitted it or has begun to finish.
The first is told by `$RESHARD_JOB_AFTER`, which the successor inherits. The second is told by the name of a step, so it also holds for a job from a login node, or with `--export=NONE`.

The variable alone would miss those. The step alone would miss a command that submits its successor before its last save. Waiting for every earlier job of the model would stop an evaluation that runs beside a training job.

## Test

`test_a_job_waits_for_one_that_has_submitted_it_or_still_archives_and_can_be_cancelled_while_it_resumes` in `python/tests/schedulers/test_finishing.py`.

## Cost

A job that a command submits for the same models waits for that command, and holds its hosts meanwhile. Its log says so, and an empty `RESHARD_JOB_AFTER` starts it at once. A job with an archive has one more step.
