# Failures in a row drove ranks a whole epoch apart

## Found by

An independent tester of [the second fix](short-epochs-still-mix.md) (a model).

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
- **A job that was resumed near an epoch's end was ended by one failure.** It took the few steps that it had given for the whole epoch. That came with [the earlier guard](short-epochs-still-mix.md).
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

## Third fix

The rules above were replaced, after they [ended jobs that go back twice](two-rollbacks-end-the-job.md) and [mixed uneven epochs](one-failure-mixes-uneven-epochs.md).
No rule in one rank can be right, since a rank sees the same calls whether the other has kept up or not. So each rank now keeps its *trail*: the step of every call since all were level, failed calls too.
The leader compares trails (`crates/proto/src/rejoin/trail.rs`). All ranks run one loop, so a rank's place is the number of falls in its trail, and then its step.

| What stopped this before | Answer |
|---|---|
| Ranks differ in which commit they last heard of. | A trail names the publish of each step, and both are read from the later commit. |
| A return to a checkpoint may be a fall on only some ranks. | Ranks that begin a group with one step are level, unless both may have got there by moving on, or both by retrying, with one a round ahead. Then the job ends. |
| A call that fails early never showed its step. | Python and the torch publisher now note it. |

`crates/proto/tests/proto/trails.rs` searches all histories of two ranks with up to three failures in a row, of five kinds, on either rank, from twelve places, whichever ranks wait.

| Job | Mixes | Ends |
|---|---|---|
| Steps never begin again. Ranks move on, retry or go back. | Never | Never |
| Epochs of 8 or more. Ranks move on, or retry. | Never | Never |
| Epochs of 2 or more, even or not, and ranks give every step. They go back. | Never | Never |
| The same, and ranks move on, or retry. | Never | Sometimes, in the short epochs |

My first version didn't note `abandon`. One of them then mixed epochs of two steps, which had been right, and ended jobs that went back to the turn of an epoch.

## What stays open

In these cases the trails are those of a job that went back to a checkpoint, and such a job comes first:

- **An epoch of one step** repeats a step, as a retry does. One failure can mix.
- **A rank that abandons or closes its writer gives no step.** [That can mix](rollback-then-failure-mixes-epochs.md#what-stays-open) in short epochs, or after several failures at the turn of one.
- **Some ranks retry while others move on,** until they are an epoch apart.

A trail has at most 4,096 steps. After some 2,000 failures in a row in which the ranks never meet, they count as restarted.

**A restarted rank** remembers nothing, so it is levelled with whichever epoch the others are in. It sends the same messages from step 3 of any epoch, so no rule can refuse the wrong one and take the right one.
Refusing every step that repeats would also refuse a job that goes back to a checkpoint.

## Test

In `python/tests/test_recovery.py`: `test_ranks_that_retry_their_steps_pair_no_two_epochs`, `test_a_job_that_was_resumed_near_the_end_of_an_epoch_gets_over_a_failure`, and the cases with several failures of
`test_short_epochs_pair_no_steps_when_only_one_rank_waits`. The one with an epoch of one step is expected to fail.

## Cost

A job whose steps begin again is ended if its ranks reopen a whole epoch apart. It may also be if all [go back to the start of an epoch](level-ranks-are-ended.md#what-stays-open) just after its turn.
The request `Align` has changed, within protocol 6. Each publish notes its step in a short list.

## How it ended

The trails are gone. Within a [launch](../launches.md) a step never falls, a rank that breaks that ends the launch, and a restarted rank is refused.
`test_steps_that_begin_again_end_the_launch_and_pair_no_two_epochs` in `python/tests/test_recovery.py` runs the old loop, with epochs of one step too.
