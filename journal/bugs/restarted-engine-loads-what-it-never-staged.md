# A restarted engine was told to load a version that it had never staged

## Found by

[An independent check](../checking-the-fleet.md) (a model), in its record of answers under faults.

## How it showed

The toy engine named version 162, had zeros for weights, and answered 200 at `/health`.

## Cause

The engine restarted while its follower was paused between `stage` and `apply`. vLLM's and SGLang's adapters check for that themselves, but `serving.Engine` didn't ask for it.

## Fix

`Followed` stages a version again unless it is the last that this process has staged.

## Test

`test_an_engine_that_restarts_between_staging_and_loading_stages_again`, in `python/tests/test_following.py`.
