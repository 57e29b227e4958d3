# The pins of a job from an older id were dropped

## Found by

An independent tester of the operator's tools (a model).

## How it showed

An evaluation started from version 2's id, pinned that, and finished. The next job had the pins from before.

## Cause

Only copies of the newest version counted.

## Fix

[Every job that began after a version was archived](../archived-pins.md) counts.

## Test

`test_a_job_from_an_older_id_hands_on_its_pins` in `python/tests/schedulers/test_resumed_pins.py`.

## Cost

None of its own.
