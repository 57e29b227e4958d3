# A node that restarted for its voter dropped versions that were only in memory

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two nodes started while their thin disks were full, and so ran without their voters. They acknowledged a pinned version with `durability="memory"`. When 6 MB were freed, both restarted by themselves, and the version was lost.
Meanwhile `status` said that each was "running without `--voter`".

**Cause.** [The fix that lets such a node start](thin-full-restart-keeps-the-store-down.md) restarts it once its log opens, which brought back [an older bug](restart-for-room-drops-memory-versions.md).

**Fix.** A node that starts without its voter saves every extent that it takes, whatever the model's durability. `status` points to that node's log.

| Other option | Why not |
|---|---|
| Restart only once the copies are saved | Voters then [waited for ever](voters-wait-for-room-for-ever.md). |
| Start the voter in place | The node's catalog, listeners and heartbeat are all put together at its start. |

**Test.** `test_a_node_that_restarts_for_its_voter_has_nothing_only_in_memory`, in `python/tests/faults/test_failed_syncs.py`.

**Cost.** Until its voter returns, that store writes memory versions to its disk, and refuses them if that is full.
