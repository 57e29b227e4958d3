# A rank that a killed torchrun had left joined the restarted job

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

One node's agent was killed while its rank waited in `writer`. torchrun restarted the job, and the orphan completed the
new ranks' group.

## Cause

Restart counts can only be compared within one node, and the orphan's node had no new rank yet.

## Fix

Two rules. A new attempt that has a new master's port is [another launch](two-launches-commit-a-mix.md). And a
process notes which of its ancestors is the agent when it first connects; once that has ended, it opens no group of
several ranks, and stops waiting for one. The second rule covers a job that is killed and started again with the same
command, whose environment is the same to the letter.

The agent is the nearest ancestor without torchrun's variables. The parent would be the wrong one to watch, since it may
be a shell or a rank.

[One case is still open](leftover-rank-with-the-same-environment.md).

## Test

`test_a_rank_whose_torchrun_was_killed_stops_opening` in `python/tests/faults/test_launches.py`.

## Cost

A rank that is opening reads one file of `/proc` five times a second.
