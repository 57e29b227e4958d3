# A dead trainer's claim locked its successor out

## Found by

A tester (a model) who didn't write [the claims](../claim-then-load.md).

## How it showed

The voter's disk was slow. A trainer's claim timed out, and the trainer ended. The next one's claim returned, but its first writer got `"launch_replaced"`. A real trainer would have lost all steps before its first save.

## Cause

A claim reads the owner, and then swaps it. The read doesn't see an entry that is still being written, so both trainers read the same owner, and the dead one's swap came first.
A loss counted as a claim just before the winner's, which is a legal order only if the two calls overlap.

## Fix

The call reads the owner again, and swaps once more if it has lost. Whoever wins that second swap has read the first one's winner, and so was alive during the call.
Ranks that all claim make at most two entries each, where trying until success would take a number that grows with the square of the ranks.

## Test

`test_a_dead_trainers_claim_that_is_still_on_its_way_locks_no_successor_out` in `python/tests/faults/test_claims.py`.
