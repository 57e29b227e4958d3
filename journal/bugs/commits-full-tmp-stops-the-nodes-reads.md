# A full or hung `/tmp` stopped every read through a node

**Found by** an independent tester of the latest changes (a model), before any release had the bug.

**How it showed.** The file system of the node's socket took no writes. Readers went round their node, one with only the socket timed out, and under a hang the first
waited out its whole timeout. The node logged nothing.

**Cause.** Each hold needs a file for its [claim](paused-reader-whose-node-dies.md). A failure to make it failed the hold, and nothing limited the wait.

**Fix.** After an error, or 5 s, the node logs a warning and serves without a claim. It then holds the version a second time, under the id of a holder that never speaks.
No death and no restart ends that hold early. Serving with no second hold would have let the node's next process end a paused reader's.

**Test.** `test_a_node_whose_sockets_disk_is_full_serves_holds_and_they_outlast_its_restart` in `python/tests/faults/test_holds.py`. Only the tester's script has tried a hang.

**Cost.** Meanwhile each read takes one more hold, which lasts an hour if the node dies. Under a hang it also waits for 1 s. A version that has been removed takes no new hold,
so its reader keeps it through the node's death only if it isn't paused then.
