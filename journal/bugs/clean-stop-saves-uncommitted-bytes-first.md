# A clean stop saves uncommitted bytes first

**Found by** an independent tester of writing and saving (a model).

**Symptom.** With memory durability, three acknowledged versions were gone after a clean stop, though they needed 22 MiB of the disk's 28.

**Cause.** A stop wrote all whole extents and then all deltas. A relaunched writer's origin, which no version needs, took the deltas' room.

**Fix.** A store notes which publishes a leader has had it confirm, read back or repair. A stop writes their chains first, from each group's newest version back, and the rest afterwards. Asking the leader was no option, since it may have stopped first, and the last heartbeat may be older than the last commit.

**Test.** `a_stop_saves_committed_versions_before_other_bytes`.

**Cost.** None. A version that was deleted since the last heartbeat still counts as one.
