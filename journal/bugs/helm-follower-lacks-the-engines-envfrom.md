# The chart's follower lacked its engine's token

## Found by

An independent tester of deployments (a model).

## How it showed

With the token in `envFrom`, the follower was refused, and the pod never got ready.

## Cause

The follower got only the `RESHARD_*` entries of the engine's `env`.

## Fix

It gets all of `env` and `envFrom`.

## Test

`test_a_follower_has_its_engines_whole_environment` in `python/tests/schedulers/test_chart.py`.

## Cost

None.
