# Python set a forced archive without a look at the bucket

## Found by

An independent tester of the archive's rules (a model), on real nodes and SeaweedFS.

## How it showed

The lost voters had archived version 4, and the survivor had version 2. `store.configure(archive=...)` and `archive wait` both succeeded. The next job failed with two newest versions, and `--overrule-lost` did nothing by then.

## Cause

Only `reshard configure` had the check.

## Fix

The check is in the client's `configure_with_archive`, which the command, the job's commands and Python all call.

It still sees only the stopped series. After a second force, whose survivor had never heard of the first, `configure` succeeded and the next job asked for an id. That is a refusal and no wrong answer, so it stays.
A look at every series that descends from the stopped one was weighed, but an overrule would then hide the work of jobs that had resumed meanwhile.

## Test

`a_survivor_that_lags_its_bucket_is_refused_until_it_overrules_that` in `testing/system/tests/scenarios/stored_releases.rs`.

## Cost

Setting an archive takes one more request to the leader.
