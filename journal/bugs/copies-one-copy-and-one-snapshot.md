# A copy and a snapshot together lose a commit

## Found by

An independent tester of copies (a model).

## How it showed

Of three voters, one went back to a snapshot of its whole disk, and another was restored from a copy or had lost its log. A new client got an old `latest`, as with [two snapshots](two-old-disks-reuse-a-number.md).

## Cause

The voters see one copy and two restarts, just as when a voter is restored or moved while the cluster is stopped.

## Fix

The voters [wait for a store's word](../a-stores-word.md). Allowing for the copy and a snapshot in the quorum would leave none in that ordinary case.

## Test

`test_a_copy_and_a_snapshot_give_no_old_latest_while_every_store_is_down`.

## Cost

The same as for two snapshots.
