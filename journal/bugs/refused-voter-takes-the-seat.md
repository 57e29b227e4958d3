# A voter that is refused for its absent disk took the real voter's seat

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** A `--voter --store` node started on the mount point of its absent disk during an election. It was refused, but had first replaced the real voter.
When all three voters were then restarted with their own disks, the catalog waited for the refused id.

**Cause.** The refusal comes with the answer to the store's first heartbeat. The voter starts before that, and the leader promotes it without asking where its folder is.

**Fix.** A voter that the leader doesn't list as voting asks to join only after a heartbeat of its node has been accepted. I took that for safe, since both need a leader, but it [made a circle](wiped-founder-never-rejoins.md).
Sending the store's site with the request to join would have made the same check in a second place.

**Test.** `test_a_voter_that_is_refused_for_its_absent_disk_takes_no_seat`, in `python/tests/faults/test_absent_disks.py`. Without the fix it is a race.

**Cost.** A new voter joins one heartbeat later.
