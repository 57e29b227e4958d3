# Voters run on their old folders below disks that `/etc/fstab` doesn't list

**Open.** It is what remains of [the same bug with planned disks](bug-old-folders-below-planned-disks.md).

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** The nodes are copied onto data disks, which are mounted over the originals by a script or a mount unit. At a boot without those disks, they run on the originals.
`latest` goes back, and numbers are given again.

**Cause.** The originals are the very files that the nodes last wrote there, so they pass for folders that were only restarted. All that knows of the later commits is on the absent disks.

**What was weighed.** No fix was built. A node on the new disk can't mark the originals, since reaching below a mount takes privileges that it doesn't have.
A mark outside its folder needs a second place that is writable and lasts, which neither the systemd unit nor a container gives it. Reading systemd's mount units would cover those, but no script.

**What to do.** Delete the originals after a move, or list the disks in `/etc/fstab`.

**Test.** `test_no_number_is_given_again_on_old_folders_below_disks_that_are_not_planned` in `python/tests/faults/test_absent_disks.py`, which is expected to fail.
