# Reopening in step

Superseded by [launches](launches.md).

Since this was written, [a publish of several ranks must name its step](bugs/left-out-publish-mixes-steps.md), so the counting
below is gone. Launches are also [told apart by their master](bugs/two-launches-commit-a-mix.md).

## The problem

The k-th publish of every rank forms a version, and after a failure every rank opens a new writer. Rank 0's `meta` has a
NaN at step 3, so it fails at step 3. Rank 1 has already returned from step 3, and hears at step 4. Their next publishes
are steps 4 and 5, and every version from then on holds two steps. No call fails again.

Chaos and the simulation never saw it: a rank of theirs that failed was launched anew, from step 0.

## Without `step=`, nothing can put ranks back in step

The first idea was to count calls, and have the rank that is behind drop the difference. It mends the loop above, and also
one that retries. It was given up on paper, for a trainer that goes back to a checkpoint in the same processes. Its counts
differ by one just the same, but its ranks are level, so dropping a publish would *make* the lasting mix. The library
can't tell the two programs apart.

| Other evidence considered | Why not |
|---|---|
| One rank was already opening while another still published, so they had no barrier | It depends on timing: a slow rank hides it. |
| The contents equal the failed publish's, so this is a retry | Frozen or empty shards never change. |
| All ranks give equal `meta` | A constant `meta` is equal at any step. |

So counts only decide whether to refuse. Equal counts carry on. Unequal ones are refused on every rank, until the ranks
give `step` or `version`. The refusal sticks across further opens, or a loop that reopens on any error would clear it.

The counts live in the process, by cluster, model, rank and world size, so a new `connect` or run name doesn't lose them.
A new run name does claim a new launch, and one process may run many, so under it only ranks that met a failure are
compared. `Publisher` keeps its name to get the strict comparison. A checkpoint's ranks plan each save together, so they
forget their past.

Two details decided the counting. `abandon` stands for a publish, but closing a store, which used the same call, must not:
a test of closing caught that. And Ctrl-C can arrive just after the native publish has succeeded, so Python reports a
failure by its number. Adding one would count it twice, and make ranks that are apart look level.

## With `step=`, the rank that is behind skips

Comparing steps at the commit is safe but never recovers: each error costs every rank the same number of steps, so they
stay one apart for ever. The rank that is behind has to use up a step while the others don't.

| Option | Outcome |
|---|---|
| Keep the group open after a failed publish | Existing programs reopen anyway, and a retry on the same writer would mix. |
| The rank that is ahead sends its failed snapshot again | It breaks "an error means that it never commits", and mixes if the other retries. |
| `publish` raises on the rank that is behind | A loop that retries then sends that step for ever. |
| `publish` returns, and only `wait` raises | Chosen. |

Ranks compare steps before they store anything, so an extent's name never has two contents. That is one more round trip,
on the first publish after a failure only. It is soft state: the receipts' steps are compared in any case.

A rank that waits gets an error for the skip, and the documented loop then reopens, alone. That would end the group, and
put the others further ahead. So the new writer takes over the old one's session, and `Publisher` leaves out its
collectives. This happens only if the caller was told of the skip, since otherwise all ranks may be reopening on purpose.

Left as they are: a waiting rank that retries a skipped step for ever only gets errors, which tell it to go on. And opening
blocks, so ranks with collectives between publishes must agree to reopen. An open that returns at once would need a layout
before the group exists.

## Attempts

The plan was to add `TORCHELASTIC_RESTART_COUNT` to the run name. torch 2.16's source rules that out for several nodes:
an agent counts only the failures of its own workers, and not a restart for a change of members. Ranks of one attempt
then have different counts, and would never gather. `MASTER_PORT` doesn't help, since the store is reused across rounds.
So counts are compared within one agent. `SLURM_STEP_ID` has the same trap when each node has its own `srun`, so it counts
only if the step's tasks are the whole group. Real torchrun was run on one node. Slurm was not run.

## Evidence

The simulation's trainers now reopen, with and without steps, waits and retries. 100 seeds reopen about 2,500 times, skip
119 publishes and refuse 194. 5,000 seeds are clean. With the ranks' pasts ignored, 33 of 100 seeds mix two steps.

Nine trainers of four processes, each with other habits, ran for 100 s on three nodes. About 1% of their publishes failed
on purpose, a node was killed five times, and the disk filled up near the end. None of 4,634 versions held two steps. The
six that gave steps committed until the disk was full. The three that gave none were refused from their first seconds on.
