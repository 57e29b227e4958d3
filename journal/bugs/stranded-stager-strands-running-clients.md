# A stranded stager made running clients forget the voters

## Found by

An independent tester who followed leads from reading the code (a model).

## How it showed

All voters were replaced while a client ran. Its host's stager was then started on an empty folder with the old URL. After the next
change of leader the client never found the cluster again.

## Cause

An idle client asks its node for the voters, and took any list for the newest, even an empty one.

## Fix

A node's list only adds to what the client knows. A node that doesn't reach the leader gives none, and the client then asks the leader
itself.

## Test

`test_a_client_keeps_the_voters_that_its_node_does_not_know`, in `python/tests/faults/test_changes.py`.

## Cost

An idle client keeps former voters among its candidates until the leader next answers it.
