# An absent btrfs disk passed for mounted if the system's disk wasn't btrfs

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Nodes had been copied to subvolumes named after their mount points, such as `subvol=var/lib/reshard`. They booted without those disks, with their folders bound onto themselves as the systemd unit does.
They ran on the originals, and gave a number again.

**Cause.** Any mount whose root had the subvolume's path passed for that subvolume, even one of ext4.

**Fix.** The mount must also show that path as its `subvol=` option, which only btrfs has. Three made-up lines in the unit tests lacked it, and now have it as the kernel prints it.

**Test.** `test_a_folder_of_another_file_system_is_no_subvolume_of_the_same_name`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
