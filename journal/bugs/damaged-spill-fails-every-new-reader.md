# Each new reader was given the same damaged spill file

## Found by

An independent tester (a model) who followed up the other testers' leads.

## How it showed

A worker that opened a new reader to try again got the same file and the same error each time.

## Cause

Only the next read of the reader that had found the damage told the node.

## Fix

A reader [pulls the damaged part itself](spill-damaged-before-apply.md), so the file fails no read, whoever gets it.

## Test

`the_damaged_part_of_a_spill_file_is_pulled_again` in `crates/cli/tests/scenarios/spills.rs`, which opens a new reader
for each case.

## Cost

Each reader of that file pulls the damaged part.
