# A stopping node strands a hold

## Found by

One run of the chaos drill `flip-both`, which restarts nodes and their leader under load.

## How it showed

A version that nothing kept was still listed 90 s after the last client had left, and its files stayed after its model was removed. Nothing was lost.

## Cause

The run's record doesn't list holds, so this is inferred. A reader had asked its node for that version while the node was stopping, and the node's connection closed before the answer.

A node that holds nothing deletes its [token](../holds-and-leases.md#proof-of-death) when it stops. It did that with its goodbye, but went on taking holds until its store and its voter had stopped.
If the release of such a hold was lost in the election, the next process had another id and couldn't disown it. The new leader had never seen the old lifeline, so the lease stayed for its hour.

## Fix

The token goes last, once the node's socket has closed.

## Test

`test_a_stopping_node_keeps_its_token_for_as_long_as_it_takes_holds` checks that order. The drill's failure itself wasn't reproduced.
