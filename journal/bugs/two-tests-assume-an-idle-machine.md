# Two tests failed by chance on a busy machine

## Found by

A rehearsal of CI, at a load of over 100 on 32 cores.

## How it showed

`test_stores_that_lost_the_base_get_the_extent_from_the_device` hung. One of its three restarted nodes had exited with "another process is listening there", so [the other two waited for it](stall-of-three-voters.md).

`the_survivor_hands_a_chain_over_and_repair_copies_only_what_is_missing` panicked in its set-up, since all three stores had files.

## Cause

Both are the tests' own. The first sent SIGKILL and started the next process at once, while the last may still have had the port.
The second took the store without files for the heir. But the third store stands in for a holder that is slow, as it should. Both causes are inferred from the failed runs, and neither was provoked again.

## Fix

The tests' `Cluster.kill` waits until every thread has ended. The chain's test drains the heir until its first six versions are saved, and checks that it has no file. Its other assertions are the same.

## Test

Those two.

## Cost

None.
