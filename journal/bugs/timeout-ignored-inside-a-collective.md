# `timeout` didn't end a wait inside one of torch's collectives

## Found by

The documents admit it.

## How it showed

A call waited for as long as the process group allows, whatever its `timeout`, in three cases:

- A rank is late, and another rank of the replica has given no `timeout`.
- A rank misses the first save in process mode, while torch starts its process.
- A rank stops after the ranks of a save have met.

## Cause

A collective that has begun can't be taken back, and leaving it breaks the process group for the training job too. In
the last two cases the collective is `dcp`'s own, and no code of ours runs. In the first, a rank without a timeout has
gone straight into the vote, and one that gave up would strand it there.

## Fix

Each vote opens with one small collective, in which every rank says whether it has stayed. A rank whose time is up queues
its *no* without waiting, and raises. That keeps its place before any later collective on the group. When the late rank
comes, all see the answer and raise `Timeout`, and the group is still in step.

If any rank of a save or a load has a timeout, the ranks meet before each of `dcp`'s collectives. They also meet before
torch starts its saving process.

A rank that came early and was then paused had been counted, so the others went into the collective and stayed there. That was the widest gap, since it lasted
as long as the slowest rank took. Now a collective that binds nobody comes first. A rank with a timeout only queues it, and can still answer *no* if it doesn't end.

## What is still open

A rank that stops after that collective and before the end of the vote's or of `dcp`'s next one, or while the saving processes start, still holds
up the others. Only aborting the group would free them, and the training job uses that too. NCCL also blocks in a group's
first collective until all ranks have come, even if it is only queued. The new collectives have not run on NCCL with
several ranks.

## Tried and rejected

Ranks without a timeout could wait by polling the group's store. They would then no longer notice a rank's death, which
the collective shows at once.

The last collective could run on another thread, which a rank could leave behind. But an exchange of objects takes two collectives, and the second would then come at any moment
among the job's own. The other ranks would also count the vote of a rank that has left.

## Test

`test_a_rank_keeps_its_timeout_beside_one_that_has_none` and `test_a_rank_that_is_paused_while_it_waits_holds_up_no_call_with_a_timeout` in `python/tests/torch_sync/test_calls.py`.
`test_a_timeout_holds_when_a_rank_stops_after_the_ranks_have_met` and
`test_torchs_saving_process_knows_the_order_the_shards_and_the_missed_saves` in `test_checkpoint_steps.py`.
`test_a_rank_that_stops_inside_a_vote_holds_up_no_call_with_a_timeout`, in `test_open_edges.py`, is expected to fail.

## Cost

Two more small collectives in each vote, and up to four more votes in a save or a load that has a timeout. Such a save or
load now fails if its ranks finish a step further apart than that.

## How it ended

Votes moved to [a private gloo group and a thread of their own](../private-votes.md), which a caller can leave at any moment. `test_a_rank_that_stops_inside_a_vote_holds_up_no_call_with_a_timeout`,
now in `test_halfway.py`, stops a rank before each collective. `dcp`'s own collectives keep the timeout of their process group.
