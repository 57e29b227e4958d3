# One sick disk stopped a revert, and delayed every sparse commit

**Found by** an independent tester of the latest changes (a model), before any release had the bug.

**How it showed.** On one of four stores, one read in 30 took 2.5 s, and a revert never committed. With that disk at an even 16 MB/s, each sparse commit took 16 to 21 s in place of 0.3 s.

**Cause.** [Reading back](../docs/operations.md#reading-back-before-a-commit) failed at the first stuck read, and each attempt of a revert began again. And a disk is judged by single calls, of which none was late.

**Fix.** A revert has no other store to turn to, so it waits unless the disk hangs. For a publish the leader compares the holders. If the last of three or more has taken five times as long as
the others, and 5 s more, the ranks are sent away from it, once in each publish. A least speed would not do: where all disks are slow or busy, it would move every chain in every commit.

**Test.** `python/tests/faults/test_stalled_reads.py`, and `a_holder_that_is_far_slower_to_confirm_than_the_others_is_passed_by_once` in `crates/proto/tests/proto/commits.rs`.
In one run of the tester's script, on a development build, the first commit on the slow disk took 6.8 s and the next seven about 1 s, against 0.8 s before the fault.

**Cost.** `status` doesn't name a disk that is evenly slow, and levelling may bring chains back to it, which then leave again. With only two stores, or two such disks, commits wait.
A store without `--trust-disk` among stores that have it looks slow in the same way.
