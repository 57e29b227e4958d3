# A half version stayed for an hour if its leader died with it

**Found by** an independent tester of the stores (a model).

**How it showed.** A trainer's host, which also had the leader, died in mid-publish. The half version kept the stores' memory, and another
model's publish got `Full`.

**Cause.** Receipts aren't in the log, so the new leader knew of no publish. It took the group for an idle one, whose ranks may be silent
for an hour, as under a debugger.

**Fix.** A publish has also begun if a store's inventory has any of its extents. Its silent ranks then get 40 s, as under the old leader. A
new leader still lacks the early receipts of a live publish. That costs only the readers' head start: each rank's closing receipt lists all
its extents, and a copy on a drained store is sent back.

**Test.** `a_publish_that_died_with_its_leader_is_ended_by_the_next` in `crates/proto/tests/proto/groups.rs`.

**Cost.** None. It takes about 45 s, against 8 s when the leader lives to see the ranks hang up.
