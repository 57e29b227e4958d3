# A delta inherits silent damage beyond its base's parity

This bug is open.

## Found by

The developers, as what is left of [a delta on a damaged base](bug-ack-on-damaged-base.md).

## How it shows

Half of a base is overwritten on one store, and the file keeps its length and its modification time. The next sparse version is acknowledged.
The other holder then loses its disk, and the version is lost, with only one fault since its commit.

## Cause

Before it acknowledges a delta, a store looks only at the metadata of the files below it. [Parity](parity.md) mends one bad block in each column,
and no more. So the copy counts until a read or the scrub finds the damage, which can take 15 minutes.

## What was weighed

Reading the chain back for each commit would close the gap, but takes 9 GB for each store of the real job. Parity was built instead.

## What a fix would take

That reading, or a whole base in each commit. Either gives up most of what deltas save on the stores' disks. More parity or a faster scrub
would only narrow the gap.

## Test

`test_a_version_that_follows_silent_damage_outlives_one_lost_disk` in `python/tests/faults/test_chains.py` is expected to fail.
