# The numbers of repeated restores are used again

## Found by

An independent tester of the operator's tools (a model).

## How it showed

A job resumed version 5, and restored it again as 6 and 7. The next job started at 5, so it gave those numbers to other weights.

## Cause

A restore of the newest version over a restored one is only a copy, and a copy counts as its original.

## Fix

A resume tells the catalog the highest number under which a series ends with its version. The version keeps its own number, and the next goes above the highest.
A number that a writer gives is taken as before.

| Option, weighed on paper | Why not |
|---|---|
| Such a restore is the job's own work | An evaluation that follows a trainer by restores would become its rival. |
| Resume under the copy's number | It would change the number of the trainer's version. |
| Restore it under both numbers, or refuse those between | An evaluation could make a trainer fail that numbers its versions by step. |

## Test

`a_job_goes_on_above_the_number_of_a_second_restore` in `crates/cli/tests/scenarios/resuming.rs`. As an expected failure it asked for the resumed version
to have the copy's number. It now asks that a publish and a revert go above that number.

## Cost

A job's numbers may have a gap after its first version.
