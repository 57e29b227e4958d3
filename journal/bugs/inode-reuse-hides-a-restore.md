# A restored voter passed for the original where files have no time of birth

**Found by** an independent tester of copies and restores (a model).

**How it showed.** On ext4 with 128-byte inodes, three voters were restored with `cp -a`. In about one round of three they ran at once, and a number was given again.

**Cause.** Without a time of birth, [a copy was known](../knowing-a-copy.md) by its inode's number. `log.origin` moved among two or three numbers, and often came back to the backup's.

**Fix.** The voter also notes each file's handle, from `name_to_handle_at`, which includes the inode's generation. A file is the original if its time or its handle is the same.
So a file system that loses a time of birth in a power cut, as older btrfs is said to, makes no copy of it either. That case has not been run, nor has NFS.

**Test.** `test_a_backup_shows_on_a_file_system_without_times_of_birth` in `python/tests/faults/test_full_restores.py`, which needs root, and `a_time_or_a_handle_settles_it_before_an_inode_does`.

**Cost.** One `unsafe` system call. With neither times nor handles, as on FUSE, only inode numbers are left.
