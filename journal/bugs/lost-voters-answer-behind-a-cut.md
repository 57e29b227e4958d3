# Voters that were called lost still answer behind a cut

## Found by

The documents admitted it.

## How it showed

Two of three voters were cut off together, and the third was forced and committed a version. A new client beside the two got the old `latest`.

## Cause

The two are still a majority.

## Fix

None is possible while they run. They get the same messages as when the other nodes have died, and must then go on. A lease from the stores would stop them, but would stop
that other cluster too, and only one of its voters has failed. It also trusts clocks.

If they restart behind the cut, they [wait for a store's word](../a-stores-word.md), or for the missing voter.

## Test

The expected failure `test_voters_that_were_called_lost_give_no_old_latest`.

## Cost

None.

## Since then

What is left is not fixed. It is a limit of the [fault model](../../docs/guarantees.md#the-fault-model). [A review](../reviewing-the-fault-model.md) names the passing test that has replaced the expected failure.
