# One sick disk stopped a revert, and delayed every sparse commit

**Found by** an independent tester of the latest changes (a model), before any release had the bug.

**How it showed.** On one of four stores, one read in 30 took 2.5 s, and a revert never committed. With that disk at an even 16 MB/s, each sparse commit took 16 to 21 s in place of 0.3 s.

**Cause.** [Reading back](../../docs/operations/sizing.md#saving) failed at the first stuck read, and each attempt of a revert began again. And a disk is judged by single calls, of which none was late.

**Fix.** A revert has no other store to turn to, so it waits unless the disk hangs. For a publish the leader compares the holders. If the last of three or more has taken five times as long as
the others, and 5 s more, the ranks are sent away from it, once in each publish. A least speed would not do: where all disks are slow or busy, it would move every chain in every commit.

**Test.** `python/tests/faults/test_stalled_reads.py`, and `a_holder_that_is_far_slower_to_confirm_than_the_others_is_passed_by_once` in `crates/proto/tests/proto/commits.rs`.
In one run of the tester's script, on a development build, the first commit on the slow disk took 6.8 s and the next seven about 1 s, against 0.8 s before the fault.

**Cost.** `status` doesn't name a disk that is evenly slow, and levelling may bring chains back to it, which then leave again. With only two stores, or two such disks, commits wait.
A store without `--trust-disk` among stores that have it looks slow in the same way.

Where the slow store's chains have nowhere else to go, every sparse commit at first took about 1.4 to 1.7 times as long as before this fix. A later tester (a model) measured it on a busy machine, with one disk at 16 MB/s:

| Cluster | Model | Before | After |
|---|---|---|---|
| Three stores on two hosts, the lone one slow | 128 MB | 17 to 22 s | 27 to 35 s |
| The same | 256 MB | 37 to 43 s | 67 to 69 s |
| Three hosts with `--disk 240MB` | 256 MB | 24 to 30 s | 34 to 41 s |

The rank returned to the same store, whose second confirmation caught up with the first, and both then read each chain. A store now reads one chain for one confirmation at a time, so the second finds the files
read since the publish closed (`a_publish_that_is_confirmed_twice_at_once_has_its_chains_read_once` in `crates/store/src/chain_tests.rs`). Having the leader look for another host would have missed the case of full disks. The table was not measured again.
