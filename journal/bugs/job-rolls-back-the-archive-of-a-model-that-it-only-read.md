# A job rolled back the archive of a model that it only read

## Found by

A model, as a tester of [an earlier fix](job-deletes-pinned-versions-of-unnamed-models.md). No release had the bug.

## How it showed

A job archived `policy` up to step 6. A second job on the same prefix named only `student`, and restored steps 6 and 3 of `policy` with pins, to read them. The next training job resumed from step 3, with no warning.
If the second job had a pinned `policy` of its own, the next one was refused, since there were two newest versions.

## Cause

`job finish` gave the job's archive to every unnamed model that had a pin. Other jobs resume from there, so the copy of step 3 superseded step 6.

## Fix

Such models go to `unnamed` under the job's archive. So a job's end changes nothing that other jobs resume, except for the models that it names or that a user gave that archive.

To leave out only the models whose versions all came from the archive would not help the job that has its own model of that name.

## Test

`test_a_job_that_only_reads_a_model_leaves_its_next_job_the_newest_version` in `python/tests/schedulers/test_finishing.py`.

## Cost

A later job that wants such a model must restore it with `archive restore`. A version that was only restored and pinned is uploaded again.
