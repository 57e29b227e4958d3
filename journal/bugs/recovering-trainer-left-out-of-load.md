# The trainer that recovers had been taken out of `--load`

## Found by

An independent reader of the history (a model).

## How it showed

The test of rolling restarts allows no failed call. It had met that trainer's own failures, and the trainer was removed
from its load.

## Cause

The test couldn't tell those failures from the cluster's.

## Fix

The trainer and its reader are back, so the record check judges their versions through growing, draining and restarting.
For that model alone the test excuses the end of a group, a wait for a rank that has left, and a refusal about `step`.
Each end of a group begins with one rank's own error, and that still counts. Six runs found nothing.

The first rule excused every `Conflict`. An independent check pointed out that this included groups which the leader ends
by mistake, so only the ends that a rank or a relaunch brings about are excused.

## Test

`growing_draining_and_restarting_fail_no_commit_and_no_read` in `crates/cli/tests/rolling.rs`.

## Cost

Up to five more processes in that test.
