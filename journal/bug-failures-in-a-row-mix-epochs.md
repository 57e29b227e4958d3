# Failures in a row drove ranks a whole epoch apart

## Found by

An independent tester of [the second fix](bug-short-epochs-still-mix.md) (a model).

## How it showed

`step` began again in each epoch, only rank 0 waited for commits, and its publish failed several times in a row. Every later version then paired two epochs.

## Cause

Each failure widens the gap, with or without a refusal to skip, and the guard counted only after a refusal. The rank that is ahead can also pass the turn of an epoch twice, and then takes the other's step for one of its own round. I had seen that case and judged it too rare.

## Fix

A rank whose steps have fallen twice since all were level, and that has reopened twice, raises `InvalidArgument`. It moves two steps for each of the other's, so that comes before the gap is an epoch.

## Second fix

A model of two ranks found two more cases, and both showed on a cluster:

- **Ranks that retry their step mixed.** The failing rank then stands still, so the other is an epoch ahead after one fall. A rank now also raises when it has fallen once, is back at the step
  where all were level, and has reopened as often as an epoch has steps.
- **A job that was resumed near an epoch's end was ended by one failure.** It took the few steps that it had given for the whole epoch. That came with [the earlier guard](bug-short-epochs-still-mix.md).
  The length is now at least the last fall divided by the largest rise.

The model ran 33,960 cases: epochs of 2 to 20 steps, 1 to 10 failures in a row, jobs that start or resume, ranks that wait or don't, and that retry or move on.

| Rule | Mixed | Ended | Recovered |
|---|---|---|---|
| Before the first fix | 1,353 | 2,195 | 30,412 |
| The first fix | 438 | 3,654 | 29,868 |
| With the length from the fall | 438 | 3,554 | 29,968 |
| **And with the rule for retries** | 104 | 4,726 | 29,130 |
| Only the count of falls, with no length | 1,018 | 2,776 | 30,136, and 30 never ended |
| Note the steps of calls that fail before they are sent, and end any rank that is back at its level step after two reopenings | 0 | 6,743 | 27,217 |

## What stays open

**Short epochs.** Of the 104, all but 4 have an epoch of two steps. The rank that is ahead sends only every second one, and sees no fall, just like a rank that retries one step through an outage.
The table's last rule tells them apart, but ends 2,848 runs that the first fix let recover. No rule in one rank can do better on both: it sees the same calls whether the other has kept up or not.
Comparing the ranks' counts of falls at the leader could, and was not built. Ranks differ in which commit they last heard of, and in whether a return to a checkpoint was a fall.

**A restarted rank** remembers nothing, so it is levelled with whichever epoch the others are in. It sends the same messages from step 3 of any epoch, so no rule can refuse the wrong one and take the right one.
Refusing every step that repeats would also refuse a job that goes back to a checkpoint.

## Test

In `python/tests/test_recovery.py`: `test_ranks_that_retry_their_steps_pair_no_two_epochs`, `test_a_job_that_was_resumed_near_the_end_of_an_epoch_gets_over_a_failure`, and the cases with several failures of
`test_short_epochs_pair_no_steps_when_only_one_rank_waits`. The one with an epoch of two steps is expected to fail.

## Cost

A job whose steps begin again is ended once its publishes have failed for a whole epoch, even if its ranks have kept level. One whose steps fall all the time is ended by two failures in a row.
