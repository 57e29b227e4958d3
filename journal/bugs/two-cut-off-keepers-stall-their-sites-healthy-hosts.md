# Two cut-off keepers stall their site's healthy hosts

**Found by** an independent tester of reads (a model).

**How it showed.** Two of four far hosts lost their route to the stores. The other two took from 64 s to over 120 s for a sync that otherwise takes under 1 s.

**Cause.** A sick keeper keeps its askers waiting while it tries the stores, two extents at a time. It remembers a failure for one extent and one second.

**Open.** No fix was built. One was considered: a keeper that has just failed to reach a store refuses all that store's extents at once. By the code, a short outage of the whole link would then send every host to the stores for every parcel,
so the version would cross once for each host. Askers must also be able to go back to a keeper, and there was no time for that.

**Test.** `test_healthy_hosts_go_round_two_keepers_that_reach_no_store`, in `python/tests/faults/test_far_readers.py`, is an expected failure.
