# A very short `stage` can leave a lasting hold

## Found by

An independent tester of the core's fixes (a model).

## How it showed

One `stage(after=n, timeout=0)` raised `Timeout`, and a trainer that just fitted its quota was then refused.

## Cause

The call [that finds the work finished](timed-out-stage-holds-for-good.md) asks the catalog to raise the tenure, and that goes on if the call times out.

## Fix

**Open.** Such a poll could never return a lasting hold if the request ended with the call. The hold goes with the work, after 30 s without a call, but stays if the host vanishes before that.

## Test

`test_a_poll_that_times_out_over_the_last_step_leaves_only_a_lease` is expected to fail.

## Cost

None.
