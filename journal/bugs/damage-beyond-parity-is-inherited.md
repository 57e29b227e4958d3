# A delta inherited silent damage beyond its base's parity

## Found by

The developers, as what was left of [a delta on a damaged base](ack-on-damaged-base.md).

## How it showed

Half of a base was overwritten on one store, and the file kept its length and its modification time. The next sparse version was acknowledged.
The other holder then lost its disk, and the version was lost, with only one fault since its commit.

## Cause

Before it acknowledged a delta, a store looked only at the metadata of the files below it. [Parity](../parity.md) mends one bad block in each column,
and no more. So the copy counted until a read or the scrub found the damage, which could take 15 minutes.

## Fix

Once all ranks are done, each holder reads every file of each chain from its disk, and only then confirms. Damage goes into quarantine, and the writer stores
that holder's extents again. A revert reads its files too. A second round for the same publish reads only what the first didn't.

| Option | Verdict |
|---|---|
| More parity, a faster scrub, or reading between publishes | Each narrows the gap and none closes it: a byte that isn't read after the publish began may be wrong. |
| Reading as each delta is offered | It would overlap the upload. But a put that takes over 5 s is raced to a third store, which then copies the chain. |
| Reading only small chains | Leaves the bug to the large models. |
| **Reading in `Confirm`** | Chosen. The leader's deadline for that grew from a minute to half an hour. A store that is dead, or whose disk is stuck, still fails within seconds. |

A whole extent that the publish has just written and synced is not read. Damage to it is no more likely before the commit than just after.

## Test

`test_a_version_that_follows_silent_damage_outlives_one_lost_disk` in `python/tests/faults/test_chains.py`, and
`a_version_is_not_confirmed_on_a_base_that_the_disk_has_spoiled_in_silence` in `crates/store/src/chain_tests.rs`. The simulation and chaos no longer excuse
such a copy, and the mutant is `sim-confirm-reads-nothing-back`.

## Cost

Large. Each sparse commit and each revert waits for every store to read its share of the model and its deltas. That is 9 GB in the real job, or about 45 s on the disks on which a
sync took 2.5 s. This is worked out, since those machines were no longer to be had. On one machine with 32 cores, the sync of `real-slice --link-mbit 2000` went from 0.46–0.49 s to 1.60–1.67 s,
and that of `halvard --link-mbit 375` stayed at 6.6 to 6.7 s. Writes and the network are spared as before. `--trust-disk` gives the old speed, and the old gap.
