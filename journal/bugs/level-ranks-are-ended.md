# One failure at the turn of an epoch ended a job whose ranks were level

## Found by

An independent tester of writer groups (a model).

## How it showed

`step` began again after 999. Rank 0's training raised at step 999, rank 1 heard of it at step 0, and both resumed at 999. Every later publish raised "the ranks' steps repeat too soon".
The same came of two failed publishes, after which both went to the lowest next step. The release got over both.

## Cause

It came with [the trails](failures-in-a-row-mix-epochs.md#third-fix). They were `998 | 999` and `998 999 0 | 999`, with `|` for a reopening. Rank 1's way from 0 back to 999 counted as moving on through a whole epoch.

## Fix

A trail now has the rank's *stride*: the most that its step has ever risen between two calls on one writer. A rise across a reopening of over two strides, and one more for each group in which the rank gave no step,
is a *leap*. Only a return to a checkpoint explains it, so ranks that are then at one step are level.

A doubt also ends once a rank goes past the end of the short epoch on which it rests. The ranks are then compared as if they had gone back.

## What stays open

- **A return to the start of an epoch, from its second step.** Rank 0 closes at step 0, rank 1 hears of it at step 1, and both go back to 0. The trails `999 | 0` and `999 0 1 | 0` are also those of an epoch of two steps,
  in which rank 0 raised after publishing 999 and both moved on. There they are an epoch apart, so publishes raise. A job that moves on after those errors recovers once it has passed step 1. Repeated failures can do the same a few steps later.
- **A job with one far larger rise,** as from step 0 to the step at which it resumes, has a stride that hides every leap. It is still ended as above.

## Test

`test_ranks_that_resume_at_one_step_at_the_turn_of_an_epoch_go_on` in `python/tests/test_recovery.py`, whose last case is expected to fail, and the search in `crates/proto/tests/proto/trails.rs`.

## Cost

The request `Align` has one more number, within protocol 6.

## How it ended

Going back to a checkpoint is now said, by drawing a new [launch](../launches.md), so nothing has to tell it from moving on.
`test_a_trainer_goes_back_to_checkpoints_in_new_launches` in `python/tests/test_recovery.py` covers it.
