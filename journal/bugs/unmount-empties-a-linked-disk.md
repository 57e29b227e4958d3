# Unmounting the disk with a link moved a store's files off their own disk

**Found by** an independent tester of the fixes to nodes' folders (a model).

**How it showed.** A link on one disk led to a store's files on another. When the first was unmounted, the store moved its files onto the bare mount point. Mounting the disk again hid
them, and with two such stores versions read as lost.

**Cause.** The fix for [a disk that hides a link](late-disk-hides-the-dirs-link.md) took any change of the link's mount for a new disk on top.

**Fix.** A link is hidden only while its own mount is still in the table, above it.

**Test.** `test_files_stay_where_they_are_when_the_disk_with_the_link_to_them_is_unmounted`, in `python/tests/faults/test_late_disks.py`.

**Cost.** None.
