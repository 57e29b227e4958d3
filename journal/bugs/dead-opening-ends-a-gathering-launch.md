# A dead rank's opening ended a launch that was still gathering

## Found by

An independent tester of the fix for [a dead trainer's late opening](dead-clients-open-fences-later-launch.md) (a model).

## How it showed

A rank was cut off as it opened its writer, and then killed. A new launch had the same `run`, and no launcher's attempt to tell it apart.
Its rank 0 was waiting for rank 1 when the link came back, and got `Conflict`. Nothing was lost.

## Cause

The dead process's kernel delivered the opening late. `Fences::is_stale` compares it only with groups that are in the catalog, so it replaced
the live arrival of its rank. It could as well have completed the group, or ended it with another world size.

## Fix

An opening that would do one of those three is answered with `Waiting` and the token of a rank that waits. It counts only when it comes
again with that token, which shows that its sender lived after that rank had come. The leader keeps no state for this.

A plain `Again` would not do: a dead process may have two copies on their way, and the second would pass for the answer.

## Test

`a_dead_ranks_opening_neither_displaces_nor_contradicts_nor_completes_the_live_ranks` in `crates/proto/tests/proto/groups.rs`, and
`test_a_dead_ranks_opening_does_not_end_a_launch_that_is_gathering` in `python/tests/faults/test_launches.py`.

## Cost

The last rank of each group sends its opening twice.
