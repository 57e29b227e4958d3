# A second restart stranded a dead reader's hold

## Found by

An independent tester of the core (a model).

## How it showed

The only voter's node died with a reader that had a hold. It returned, and was restarted cleanly 5 s later. The hold stayed, and failed `status --check` until `reshard release`.
Clean restarts alone, a few seconds apart and under readers that follow, stranded leases for their hour.

## Cause

A node's id as a holder [follows from a token](../holds-and-leases.md#proof-of-death) beside its socket. A stopping node deleted that once the leader had answered a renewal with no holds.
But the leader takes 30 s to end the holds of an earlier process that such a renewal disowns. A new leader never heard from the old id.

## Fix

Only the process that made a token deletes it. An earlier process leaves its token only if it was killed or may have had holds, and then the token stays.
The next process finds what it would find after a kill, so this opens no new way to end a hold.

| Other option | Why not |
|---|---|
| Never delete the token | Every node that ever ran would leave a folder. |
| Keep it for a node's first minute | A new leader starts the 30 s again, so no time is enough. |
| Ask the catalog for the holds under this id | It is exact, but takes a new kind of request. |

By reading, a read can still take a lease in the moment between the deletion of a node's own token and its exit. That lease yields to a publish, and ends after an hour. One random run may have shown it, and no script has.

## Test

`only_the_process_that_made_a_token_deletes_it` in `crates/session/src/claims.rs`.

## Cost

Once a node has been killed, or stopped while it had holds, a folder with one empty file stays beside its socket. A job's nodes delete it at the job's end, as before.
