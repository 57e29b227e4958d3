# One hung disk stopped sparse commits

## Found by

An independent tester of release 0.3.0 (a model).

## How it showed

One of five stores had a disk that hung. Sparse publishes never committed, whole ones were delayed again and again, and
`status --check` passed.

## Cause

A store that lives sends keepalives, and a hand-over had no other deadline. Nothing timed the disk.

## Fix

A store [times its disk](../slow-disks.md), sends writers away, and reports it. A hand-over has a deadline, asks the other
holder, and at last takes the writer's snapshot. Repair gives unlimited time only to its last source, and asks one that
has failed last, so neither it nor `drain` stays with a hung one.

## Test

`a_chain_leaves_a_disk_that_is_slow_or_hangs`, `whole_versions_avoid_the_leaders_disk_while_it_is_slow_or_hangs` and
`a_disk_that_hangs_is_drained_from_the_other_copies_and_counts_as_down`, in `crates/cli/tests/scenarios/slow_disks.rs`.

## Cost

The one or two commits that move the chains still wait for that.
