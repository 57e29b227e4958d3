# A drain counted on a dead store

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** With one of three stores dead, draining another was accepted and stopped all publishing.

**Cause.** The check looked only at the catalog, which doesn't know who is up. The first fix left out the stores that the leader had given up on, which takes 20 s.

**Fix.** A store counts only once it has sent two heartbeats after the drain was asked for, since the first may have been on its way when it died. Drains take turns, or two
could count on each other's stores. While a store is silent but not yet lost the refusal is transient, so the command goes on if it was only restarting.

**Test.** `a_drain_does_not_count_on_a_store_that_is_lost` and `a_drain_counts_neither_a_store_that_has_just_died_nor_one_that_drains_at_the_same_time` in
`crates/proto/tests/proto/commits.rs`, and `test_a_drain_does_not_count_on_a_store_that_was_just_killed` in `python/tests/faults/test_drains.py`.
The test of `--undo` had relied on the bug to keep its drain from finishing. Its spare store now lacks room instead.

**Cost.** A drain begins up to a second later.
