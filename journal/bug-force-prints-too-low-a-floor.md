# `force-majority` can print too low a floor

## Found by

An independent tester of copies and restores (a model).

## How it showed

The command said that numbers go on above 1000000000000, and the next was 6000000000001. No number was given twice, but a job that adds
the printed offset to its `version=` is too low, which is a `Conflict`.

## Cause

The command runs on a stopped voter, and prints the era that its folder leads to. When the voter starts, it also passes the
numbers and forces that the stores have seen.

## Fix

Open. None has been tried. The command can't know the final era without asking the stores. It could ask those that run, and call its number
a lower bound.

## Test

The expected failure `test_numbers_go_on_from_the_floor_that_a_force_prints`, in `python/tests/faults/test_open_voters.py`.
