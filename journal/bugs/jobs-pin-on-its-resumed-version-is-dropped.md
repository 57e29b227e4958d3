# A job's pin on its resumed version is dropped

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

A job pinned its resumed version as `approved`, unpinned `candidate`, published nothing, and finished with 0. The next job had `candidate`, and no `approved`.

## Cause

The new pins reach only the copy's manifest. The choice of the newest version passes over the copy, and `job resume` takes the original's pins.

## Fix

A copy records the pins from which it began. A job gets the original's pins, with [each copy's changes](../archive-descent.md#a-version-goes-by-its-origin).

[A record of pins](../archived-pins.md) has since replaced this code.

## Test

`test_a_job_that_only_changes_pins_hands_them_on` in `python/tests/schedulers/test_resuming.py`, and `jobs_that_change_pins_at_once_are_merged_unless_they_disagree` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

Two jobs that change one pin differently, at once, make the next ask for an id.
