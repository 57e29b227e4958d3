# After `abandon` at a launch's first step, no publish worked

## Found by

An independent tester of clients' records (a model).

## How it showed

One rank abandoned step 100, the launch's first. Both ranks went on with 101, and every publish was refused for unequal first
steps.

## Cause

`abandon` gives no step, so that rank's first was 101 and the other's 100. [Launches](../launches.md) had accepted this, for fear
of guessing how many steps were left out.

## Fix

No guess is needed, since each `abandon` stands for one publish. A rank tells the leader how many it abandoned before its first
step, and its first 17 steps. Once the ranks are level, no rank may have given more steps below the latest first step than that
rank abandoned. Simply not comparing such a rank would have let ranks in different epochs skip until they met.

## Test

`test_abandoning_a_launchs_first_publish_stands_for_one_step` in `python/tests/test_succession.py`.

## Cost

Up to 17 integers more in the request by which a reopened group's ranks compare steps.
