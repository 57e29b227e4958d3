# Voters ran on their old folders below planned disks, and stores then deleted committed files

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three nodes had been copied onto data disks, which were mounted over the originals and listed in `/etc/fstab`. At a boot without those disks they ran on the originals, and gave two numbers again.
When the disks came, the nodes moved that history's extents onto them. Each store then deleted one of every two files with the same id, and three pinned versions were gone.

**Cause.** A node asked `/etc/fstab` only about a folder without files, and the sites that the leader checks were in the old catalog too.
A store sets the second file with an id aside, and it freed all that it had set aside once the first had passed its check.

**Fix.** A node asks `/etc/fstab` at every start, for its folder, `extents/` and `catalog/`. A checked file replaces only those with the same digest. The others stay until the leader frees the id, and serve readers who ask for their digest.

**What else was weighed.** The hidden node also wrote its `seen` onto the disk, which stopped the real catalog until a force. That stays, since two histories had been acknowledged.
Without a line in `/etc/fstab`, nothing tells the originals from folders that were only restarted, as with snapshots of all voters' disks. That [stays open](old-folders-below-unplanned-disks.md). The guide's steps for a move now say to delete them.

**Test.** `test_a_voter_refuses_its_old_folder_below_a_disk_that_is_planned_and_absent` in `python/tests/faults/test_absent_disks.py`, and
`test_a_store_keeps_both_of_two_files_with_one_id_and_other_bytes` in `python/tests/faults/test_late_disks.py`.

**Cost.** A stale line in `/etc/fstab` now also stops a node that has run there before. A file from another history takes room for as long as its id is in use.
