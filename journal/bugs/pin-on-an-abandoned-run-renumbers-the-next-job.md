# A pin on an abandoned run renumbered the next job

## Found by

An independent tester of the archive's fixes (a model).

## How it showed

A run was rolled back to 2, and trained 3 and 4 again. An evaluation from the abandoned 3's id pinned that. In the next job, version 4 had
the weights of one of the 3s, and the real 4 was 5.

## Cause

A pin counted on any lower version that the run had seen, and a run has also seen those that it passed over. Two restores then wanted one number.
It came with [the records of pins](../archived-pins.md).

## Fix

Another job's pin doesn't count on a version whose number the resumed series has archived or pinned as another version. The pin stays where it was.
If other jobs have pinned two versions of one number, and the resumed series has neither, the resume is a `Conflict`. Nothing is renumbered.

Exact ancestry would be the plainer rule. Manifests don't record it, and it can't be traced through a series that has been deleted.

## Test

`a_pin_on_an_abandoned_run_takes_no_number_of_the_present_one` in `crates/cli/tests/scenarios/resuming.rs`.

## Cost

A resume may read one more manifest for each version that another job has pinned. An abandoned version whose number is free is restored with its pin.
