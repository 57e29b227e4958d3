# Failures in a row drove ranks a whole epoch apart

## Found by

An independent tester of [the second fix](bug-short-epochs-still-mix.md) (a model).

## How it showed

`step` began again in each epoch, only rank 0 waited for commits, and its publish failed several times in a row. Every later version then paired two epochs.

## Cause

Each failure widens the gap, with or without a refusal to skip, and the guard counted only after a refusal. The rank that is ahead can also pass the turn of an epoch twice, and then takes the other's step for one of its own round. I had seen that case and judged it too rare.

## Fix

A rank whose steps have fallen twice since all were level, and that has reopened twice, raises `InvalidArgument`. It moves two steps for each of the other's, so that comes before the gap is an epoch.

Two cases stay open. With an epoch of two steps, that rank sends only every second one, and sees no fall. And a restarted rank remembers nothing, so it is levelled with whichever epoch the others are in. Refusing every step that repeats would close both, and also refuse a job that goes back to a checkpoint.

## Test

The cases with several failures of `test_short_epochs_pair_no_steps_when_only_one_rank_waits`, in `python/tests/test_recovery.py`. The one with an epoch of two steps is expected to fail.

## Cost

A job whose steps fall all the time is ended by two failures in a row.
