# A node that couldn't list its readers' claims gave up their holds

## Found by

An independent tester (a model), by reading the code. A developer then showed it on real nodes.

## How it showed

A reader held a version and was paused. Its node restarted, and listing `SOCKET.holds` gave `EIO`. The hold ended 30 s later, although the reader lived.

## Cause

The node began with an empty set of claims, and a survey that failed or hung left it so. It renewed that set under the id of its last process, which tells the leader that all other holds are given up.

## Fix

Until its first survey succeeds, a node whose survey has failed takes and renews holds under a random id. The leader then hears nothing about the old holds, which are merely silent. After a good survey the node is itself again.

Not renewing at all would have let the holds of its new readers fall silent.

## Test

`test_a_node_that_cannot_list_its_readers_claims_ends_none_of_their_holds`, in `python/tests/faults/test_unlisted_folders.py`.

## Cost

A hold that is taken in that time lasts an hour if its release is lost or its node dies.
