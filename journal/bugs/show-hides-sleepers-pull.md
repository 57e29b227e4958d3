# `show` left out what a sleeping worker pulled again

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

A worker's weights were overwritten between steps, so it pulled 68 MB. `show` reported 0.8 MB.

## Cause

A host reported one transfer for each version, and that was the patches.

## Fix

A host's report adds up all its transfers of a version, with the reason for a whole one.

## Test

`the_leader_hears_what_a_sleeper_pulled_again_and_why` in `crates/cli/tests/scenarios/fleets.rs`.

## Cost

None.
