# A replaced leader with a hung disk went on leading

**Found by** an independent tester of the catalog (a model).

**How it showed.** The leader's disk hung, and the others elected a new one. The old one went on confirming renewals, which the real one
never heard, and its watchers heard of no new version.

**Cause.** A voter stops counting silence while it handles a message, so that its own slow disk isn't blamed on the leader. The successor's
first message needs a write to the disk, and so was handled for ever. openraft's state, frozen by the same write, went on saying *leader*.

**Fix.** A leader's count never stops. The task that counts also did compaction, which waits for openraft, and that is now a task of its
own. So a leader steps down at most 12 s after its last quorum, whatever its disk does.

**What didn't work.** A barrier before each renewal and watch would also do, at a round of messages for each. The count already is such a
barrier, shared by all calls, once nothing can stop it.

**Test.** `a_replaced_leader_whose_disk_hangs_stops_leading`, in `crates/raft/src/sim/seats.rs`.

**Cost.** None.
