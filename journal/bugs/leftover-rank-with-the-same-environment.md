# A leftover rank that nothing tells from the new ones joins them

## Found by

The documents admitted it. It is what is left of [a wider bug](leftover-rank-joins-restarted-job.md).

## How it showed

A rank of an earlier attempt still waits in `writer`. The job starts again under the same run name, the leftover
completes its group, and at an equal `step` they commit a mix.

## Cause

It takes a leftover whose launcher gives no variables, or gives the same ones and either still runs or had ended before
the rank connected. Its opening then equals, to the letter, that of a slow rank of the new attempt. So the catalog has
nothing to decide by.

## Fix

None is possible while ranks may name their own run. Take two runs of a job of two ranks. In one, rank 1 starts, and rank 0 a minute later, as under any
scheduler. In the other, rank 1 is left from a launch whose rank 0 died before it connected, and a minute later the next launch's rank 0 starts. Each of the two
processes has the same arguments, variables and timing in both runs, and no other process has spoken to the cluster. Only the values in the arrays differ, and
any values are valid. So whatever the ranks and the leader do, they do in both runs: they form the group in both, or in neither. The first run must form it.

What parts the two must come from outside, which is what `run` is for. A run name that rank 0 draws and broadcasts rules it out, and `Publisher` and checkpoints do that.

## Tried and rejected

| Option | Why not |
|---|---|
| Refuse a group whose launcher gives nothing | That refuses every job that draws its run name, which is the safe way. A drawn name can't be told from a constant one. |
| Refuse a run name that was used before | The leftover's attempt may never have opened, and ranks reopen under their name after each failure. |
| Send the waiting ranks away when another process takes a place that was taken before | It does nothing for the runs above. A leftover that reopens on `Conflict` joins all the same, and a leftover that comes late would end the new launch. |
| Refuse a rank that waited before another's process began | Schedulers start ranks minutes apart. |

## Test

`test_a_leftover_with_the_new_ranks_environment_stays_out` in `python/tests/faults/test_open_edges.py`, which is
expected to fail.

## How it ended

Ranks no longer name their own run. Rank 0 draws a [launch](../launches.md), and only ranks that have it gather. The argument above stands: the
second of its two runs now differs from the first, in the id. `test_a_leftover_with_the_new_ranks_run_step_and_environment_stays_out` in
`python/tests/faults/test_launches.py` asserts it.
