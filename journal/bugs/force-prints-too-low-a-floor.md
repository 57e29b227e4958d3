# `force-majority` printed too low a floor

## Found by

An independent tester of copies and restores (a model).

## How it showed

The command said that numbers go on above 1000000000000, and the next was 6000000000001. No number was given twice, but a job that adds
the printed offset to its `version=` is too low, which is a `Conflict`.

## Cause

The command runs on a stopped voter, and prints the era that its folder leads to. When the voter starts, it also passes the
numbers and forces that the stores have seen.

## Fix

The command names no number. `reshard status` shows the catalog's own floor, once the voter leads and it is settled.

Having the command ask the stores was dropped on paper. It has no URL, and the guide's restore forces while every store is stopped. A lower bound is of no use to a job that needs an offset.

## Test

`test_numbers_go_on_from_the_floor_that_is_shown_after_a_force`, in `python/tests/faults/test_full_restores.py`. It replaces the expected failure, which read the number from the command.

## Cost

`numbers_above` has moved from the JSON of `force-majority` to that of `status`, in protocol 5.
