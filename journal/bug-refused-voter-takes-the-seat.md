# A voter that is refused for its absent disk can take the real voter's seat

**Found by** an independent tester of disks and mount points (a model).

**How it showed.** A `--voter --store` node started on the mount point of its absent disk during an election. It was refused, but had first replaced the real voter.
When all three voters were then restarted with their own disks, the catalog waited for the refused id.

**Cause.** The refusal comes with the answer to the store's first heartbeat. The voter starts before that, and the leader promotes it without asking where its folder is.

**Open.** No fix was tried. A new voter would have to send its store's site with its request to join, and the leader would have to check that before it promotes it.
If only that node is restarted with its disk, it gets its seat back. A line in `/etc/fstab` stops the node before its voter starts.

**Test.** The expected failure `test_a_voter_that_is_refused_for_its_absent_disk_takes_no_seat`, in `python/tests/faults/test_absent_disks.py`. It is a race.
