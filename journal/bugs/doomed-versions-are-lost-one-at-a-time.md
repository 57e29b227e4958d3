# Under load, doomed versions are lost one at a time

## Found by

An independent tester of the core (a model), in its record of a cluster under load.

## How it showed

Every base was spoiled beneath 11 unsaved versions of a model, and training went on. One version became `Lost` about every 30 s, and five were still unsaved after 200 s.

## Cause

A busy store repairs for a fifth of the time, so a full attempt at a long chain took 15 s or more. [The earlier fix](doomed-version-waits-minutes-for-lost.md) was to spare the other versions that attempt, and failed in three ways:

- The leader kept a failure with its version. That version was then lost and deleted, and the failure with it.
- A chain that had failed [went to the end of the queue](hopeless-repairs-starve-another-models-repair.md), so the deletion came first.
- The leader compared sources as lists, and the versions of a chain name their holders in either order.

## Fix

The leader keeps a chain's failure for a minute, whatever becomes of the version, and compares its sources as a set. The first attempts at that chain's unsaved versions go before all other copies. Each version is still tried, and the proof of a loss is the same.

My first try lacked the comparison as a set. Its unit tests passed, and the real cluster was as slow as before.

## Test

`a_chains_defeat_outlasts_the_version_that_it_has_ended` and `the_unsaved_versions_of_a_defeated_chain_are_tried_before_other_chains` in `crates/proto/tests/proto/saving.rs`. In the tester's load, 14 doomed versions were lost together after about 50 s, on an overloaded machine.

## Cost

Other repairs wait for up to 16 short attempts on each defeated chain. The first full attempt still gives way to training.
