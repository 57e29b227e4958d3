# After some 600 failed publishes in a row, a job never published again

## Found by

An independent tester of writer groups (a model), and separately the fixer of [the same mistake in `Census`](long-list-is-never-handed-in.md).

## How it showed

A job with a global `step` had a NaN loss in `meta` for 700 steps. Every later publish raised "a name has at most 512 bytes", on every rank and with a new writer.

## Cause

The catalog refuses a request of over 4,096 bytes unless it is named as one that holds a list. `Align` gained the rank's steps in [another fix](failures-in-a-row-mix-epochs.md#third-fix), and was not named.
Each refusal made the trail longer. The test with 3,000 failures compared trails without sending them.

## Fix

`Align` may be as long as the longest trail, 164 KiB.

## Test

`test_a_trainer_that_reopens_after_many_failed_steps_goes_on` in `python/tests/test_recovery.py`.

## Cost

Any writer can send a request of that size, and the leader keeps one for each group that is being levelled.
