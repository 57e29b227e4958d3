# A cancelled rank left the others in the vote

## Found by

An independent tester of the connectors (a model). The stale arrival was suspected from reading.

## How it showed

`asyncio.timeout` cancelled a fetch on both ranks. One was still staging, and left. The other stayed in the collective,
where no cancellation reaches, until the group's timeout broke the group. A signal during the wait for the other ranks
left its arrival counted.

## Cause

Only an `Exception` was voted as a failure, and nothing took an arrival back. Ctrl-C could also take a rank out of a
call between its vote and its write.

## Fix

An interrupted rank votes, and waits 2 s for the others to do so. One that is interrupted while it waits calls the
meeting off, or votes if that is too late. Under `to_thread` a rank waits in the store and not in the collective.
Handlers of signals run only where a rank can still say no. See [Ranks in the same call](../ranks-in-the-same-call.md).

## Test

`test_an_interruption_leaves_the_replica_whole_and_the_group_usable`, in `python/tests/torch_sync/test_calls.py`.

## Cost

A cancellation can take 2 s longer. Under `to_thread` and with no `timeout`, a rank that died before the call is noticed
only at the group's timeout, or when the caller cancels.
