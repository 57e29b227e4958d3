# A wiped store with little room never got its last chain back

**Found by** an independent tester of the core (a model).

**How it showed.** Two stores with `--disk 80MiB` carried a 64 MiB model. One was wiped. Repair refused its last chain for good, with "another chain doesn't fit", and so did the next publish.

**Cause.** A copied base must leave room for two publishes' deltas, [so that hand-overs don't become an avalanche](../room.md#what-went-wrong-on-the-way). That also applied where no other store could take the copy.

**Fix.** The leader insists on a missing copy once every store that could take it has failed, and a writer insists from its second round on. The store then leaves room for [only one publish](insisting-repair-stalls-the-trainer.md). Drains and levelling never insist.

**Weighed and not taken.** The store could insist by itself after a wait, but it can't tell a missing copy from a drain.

**Test.** `test_a_wiped_store_takes_back_chains_that_leave_room_for_only_one_publish` in `python/tests/faults/test_chains.py`. It covers repair. The writer's side has no test of its own, since repair races with it.

**Cost.** One more field in the order to repair.
