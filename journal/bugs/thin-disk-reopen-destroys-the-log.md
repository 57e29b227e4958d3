# A voter built on pages that a failed sync had left in the cache

**Found by** an independent tester of the voters' fixes (a model).

**How it showed.** Three voters had ext4 on thin disks, whose pool filled and got room again. They returned and committed. After a clean reboot two logs were damaged, and the catalog answered nothing.

**Cause.** After a failed sync the kernel keeps the pages, marked clean. The voter opened the same file again, read the failed commit from the cache, and built on pages that were never written.
A new process did the same, whatever the error had been.

**Fix.** Each opening of a log takes the database's lock and reads `log.redb` and `log.tail`. It reads them again past the cache, writes the blocks that differ or can't be read now, and syncs.

Three other ways were weighed and not built. A new file has another birth, and needs room. Writing every block again fills the file's holes, so a sound log might not open on a full disk. A note of the failure can't be written on the disk that has failed.
The tester tried only dropping the cache, after which the blocks gave EIO.

The store doesn't have the mistake. It deletes a file whose sync fails, and a later process syncs each file, drops it from the cache and checks it before counting it. The small files are written anew under another name.

**What remains.** If the kernel evicts such pages before they are written again, ext4 gave EIO for them, even to `cat`, until it was mounted again. The node [runs without its voter](thin-full-restart-keeps-the-store-down.md), and [takes the log from the others](unreadable-log-keeps-its-voter-out.md) if they have a leader.
It [writes zeros there](only-voters-evicted-log-needs-a-remount.md) only after a trial, since that could ruin a sound log after a passing error.

**Test.** `test_a_voter_builds_on_nothing_that_a_failed_sync_left_in_the_cache`, in `python/tests/faults/test_failed_syncs.py`. Its sync fails with ENOSPC. None that fails with EIO was tried.

**Cost.** Opening a log reads its files twice more, and syncs them. Commits cost the same.
