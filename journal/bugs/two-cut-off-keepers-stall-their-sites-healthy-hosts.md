# Two cut-off keepers stall their site's healthy hosts

**Found by** an independent tester of reads (a model).

**How it showed.** Two of four far hosts lost their route to the stores. The other two took from 64 s to over 120 s for a sync that otherwise takes under 1 s.

**Cause.** A sick keeper keeps its askers waiting while it tries the stores, two extents at a time. It remembers a failure for one extent and one second.

**Fix.** A host that waits for a far keeper asks a store a short question every 2 s. If all were answered, and the keeper then says after 4 s or more that it lacks the parcel, the host leaves that keeper for the rest of the transfer.
The healthy hosts now take 8.4 s.

| Option | Why not |
|---|---|
| A keeper that has just failed to reach a store refuses all that store's extents at once | A short outage of the whole link would send every host to the stores, so the version would cross once for each host. |
| The same, but only while the keeper hears the leader | The leader may be at the keeper's site, and stores may restart while the link is well. |
| A host leaves a keeper that fails twice while others deliver | Each failure takes 8 s, and the second keeper may be sick too. |

**Test.** `test_healthy_hosts_go_round_two_keepers_that_reach_no_store`, in `python/tests/faults/test_far_readers.py`.

**Cost.** A far host whose sync takes over 2 s asks one extent's stores a question every 2 s. Each sync pays the 8 s again, and [a sparse one 16 s](two-cut-off-keepers-still-stall-their-neighbours.md).
