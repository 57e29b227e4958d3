# Open: `timeout` doesn't end a wait inside one of torch's collectives

## Found by

The documents admit it.

## How it showed

A call waits for as long as the process group allows, whatever its `timeout`, in three cases:

- A rank is late, and another rank of the replica has given no `timeout`.
- A rank misses the first save in process mode, while torch starts its process.
- A rank stops after the ranks of a save have met.

## Cause

A collective that has begun can't be taken back, and leaving it breaks the process group for the training job too. In
the last two cases the collective is `dcp`'s own, and no code of ours runs. In the first, a rank without a timeout has
gone straight into the vote, and one that gave up would strand it there.

## Fix

None. Give every rank a `timeout`, and the process group one that the job can bear.

## Tried and rejected

The first case would go if ranks without a timeout also waited by polling the group's store. That was not built: it adds
up to 0.1 s to the pause of every replica that uses the defaults, to mend a program whose ranks disagree on their
arguments.

## Test

`test_a_rank_keeps_its_timeout_beside_one_that_has_none` in `python/tests/torch_sync/test_open_edges.py`, which is
expected to fail.
