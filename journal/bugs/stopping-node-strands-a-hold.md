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

The first fix deleted the token last, once the node's socket had closed. But readers keep connections open, and those still gave holds until the process ended.
A tester's readers asked for a hold just as their node stopped, mostly while the leader stopped too. That stranded 12 leases in 220 stops, each on a node whose token was gone.

The token also went as soon as the leader had answered a renewal with no hold, though the leader keeps a hold that is left out for another 20 s.

The token now goes only if the catalog has confirmed the release of every hold that the node took, and the node takes none afterwards. The same readers then stranded none in 590 stops.

## Tests

`a_node_gives_up_its_token_only_after_its_last_release_and_then_takes_no_hold`, and `test_a_stopping_node_keeps_its_token_for_as_long_as_it_takes_holds` for the order.
The stops were run by hand, since a stranded hold shows only after 30 s. The drill's own failure wasn't reproduced.
