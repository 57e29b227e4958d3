# An orphan that had set its process title joined the restarted job

## Found by

An independent tester who attacked the clients' fixes (a model).

## How it showed

Ranks called `setproctitle` before they connected. After torchrun was killed and started again, [the
orphan](leftover-rank-joins-restarted-job.md) joined the new ranks, and they committed a mix.

## Cause

A process looked for torchrun's variables in `/proc`, and a title overwrites them there.

## Fix

It asks its own environment. Among its ancestors, one whose variables are gone counts as a rank if it leads a session,
as torchrun's ranks do.

## Test

`test_a_rank_whose_torchrun_was_killed_stops_opening` in `python/tests/faults/test_launches.py`.

## Cost

None.
