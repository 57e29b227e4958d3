# A dead process's inventory counted for the next

**Found by** three independent testers (models), of the stores, of the operator's tools, and of the record of requests.

**How it showed.** A store with memory-durability copies was killed and started at once. The check passed before it had them back, and the
next crash lost the version. In a second case, the new process needed 1.5 s to find the leader, and the check passed meanwhile.

**Cause.** The leader asked each store whether it was ready, and the new process said yes. The copies were counted from the old process's
last heartbeat.

**Fix.** Each start of a store draws a number, which is in its heartbeats and in its answer. An inventory counts only for the process that
gave it. If another process answers, or none, the copies are counted again without that store.

**Test.** `a_store_is_not_ready_until_this_leader_has_the_inventory_of_its_present_process` and
`a_copy_counts_only_if_the_process_that_listed_it_has_answered`, in `crates/proto/tests/proto/restarts.rs`.

**Cost.** A status during a restart walks the extents twice.
