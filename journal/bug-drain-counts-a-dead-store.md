# A drain counted on a dead store

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** With one of three stores dead, draining another was accepted and stopped all publishing.

**Cause.** The check looked only at the catalog, which doesn't know who is up.

**Fix.** The leader leaves out the stores that it has given up on, as it does after 20 s of silence.

**Test.** `a_drain_does_not_count_on_a_store_that_is_lost`, in `crates/proto/tests/proto/commits.rs`.

**Cost.** None.

**Still open.** A drain within those 20 s is accepted, and `--undo` ends it. The expected failure is `test_a_drain_does_not_count_on_a_store_that_was_just_killed`,
in `python/tests/faults/test_drains.py`.
