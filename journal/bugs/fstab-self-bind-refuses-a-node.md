# A line of `/etc/fstab` that binds a folder onto itself stopped nodes

**Found by** an independent tester of the stores (a model).

**How it showed.** With `/srv /srv none bind,nodev,nosuid` mounted, every node below `/srv` said that its disk wasn't. That had come to folders with files with [the check at every start](old-folders-below-planned-disks.md).

**Cause.** A folder that is bound onto itself is no disk, so it met no line, not even one that asked for just that.

**Fix.** A line is met if its point shows what it names already: the same inode for a bind, or the same root for a `subvol=`. A btrfs subvolume `var` at `/var` of the top-level one looks like such a bind.

**What else was weighed.** Letting any bind meet a line would let the systemd unit's stand in for an absent disk.

**Test.** `test_a_folder_that_is_bound_onto_itself_meets_only_a_plan_for_just_that` in `python/tests/faults/test_absent_disks.py`. Subvolumes are tested only on mount tables, in `crates/node/src/folder/mounts.rs`.

**Cost.** None.
