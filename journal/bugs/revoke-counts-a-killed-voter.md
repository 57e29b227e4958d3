# A revocation counted on a voter that had just been killed

## Found by

A developer (a model).

## How it showed

Of three voters, one was killed. `credential revoke` of a second one's credential, run at once, succeeded. That left one voter that
worked, so the catalog had no majority.

## Cause

The guard counted each voter in which the leader had noticed no trouble. A voter that is stopping says so, but a killed one doesn't.

## Fix

The leader asks the voters first, as it does for `status`, and counts those that answer. While one has only just fallen silent the refusal is transient, so the
command goes on if that voter was restarting. A voter that dies after it has answered is an ordinary fault.

The same mistake was [in `drain`](drain-counts-a-dead-store.md). Removing a voter already asks the others afresh, and a store is removed only if it holds nothing.

## Test

`test_a_revocation_does_not_count_on_a_voter_that_was_just_killed`, in `python/tests/faults/test_revocations.py`.

## Cost

One round trip for each revocation, or 1.5 s if a voter has just fallen silent.
