# A large `up` ran out of file descriptors

**Found by** an independent tester (a model), as a lead.

**How it showed.** `up --nodes 24` under a soft limit of 64 failed with "Too many open files".

**Cause.** `up` holds a few descriptors for each node. Nodes and clients raise their limit, but it did so only when it first connected, after it had started them all.

**Fix.** It raises the limit first.

**Test.** `test_up_starts_more_nodes_than_its_soft_limit_has_descriptors_for`, in `python/tests/faults/test_first_start.py`.

**Cost.** None.
