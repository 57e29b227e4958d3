# A backup of a running voter passed for the original after a crash

**Found by** an independent tester of copies and restores (a model).

**How it showed.** Three voters were copied while they ran, committed, and were killed. The copies were written back in place, the check passed, and a number was given again.

**Cause.** Writing in place keeps a file's birth, and `log.origin` was made anew only at a start and at a clean stop.

**Fix.** The voter also makes it anew at a commit, at most once a second, on a thread of its own. Always waiting out the second first left the tester's case open. Before each acknowledgement would be tighter, but puts a second sync and a rename in every commit, and still
misses a copy that is being read during the last one. The time of the last change of status would show the restore, but `chown -R` changes it too.

**Test.** `test_a_backup_of_a_running_voter_shows_after_a_crash` in `python/tests/faults/test_full_restores.py`.

**Cost.** A voter that commits syncs one more small file each second, and no commit waits for it.

**Still open.** If the voter crashes within about a second of the first commit that the backup lacks, the backup is as a [snapshot of its disk](bug-restoring-every-node-reuses-numbers.md).
So it is if the disk has had no free inodes since the backup, even after a clean stop, since the file can't be made anew. The expected failures
`test_a_backup_of_a_running_voter_shows_after_a_crash_that_follows_at_once` and `test_a_backup_of_a_running_voter_shows_on_a_disk_without_free_inodes`,
in `python/tests/faults/test_open_voters.py`, show both.
