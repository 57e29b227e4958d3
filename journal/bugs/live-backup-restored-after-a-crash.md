# A backup of a running voter passed for the original after a crash

**Found by** an independent tester of copies and restores (a model).

**How it showed.** Three voters were copied while they ran, committed, and were killed. The copies were written back in place, the check passed, and a number was given again.

**Cause.** Writing in place keeps a file's birth, and `log.origin` was made anew only at a start and at a clean stop.

**Fix.** A restore can put back a file's bytes and times, but it can't undo a rename. So a voter renames an empty file to the number of each commit, and syncs its folder,
before it acknowledges. `log.origin` holds that file's birth.

| The restore | What shows |
|---|---|
| Adds the backup's files | There are two such files. |
| Also deletes those that the backup lacks | The file has another birth, or is missing. |
| Brings a backup that read the log before a commit, and the name after it | The name is ahead of the log. The voter then deletes the file, so that the folder stays a copy as its log grows. |

The name may lag by a commit that was never acknowledged, so a crash makes no copy. A rename takes no free inode.

**What else was tried or weighed.**

| Option | Why not |
|---|---|
| Make `log.origin` anew at most once a second, on a thread of its own | The first fix. It missed a crash within that second, and a disk without free inodes. |
| Make it anew at each commit | It takes two more syncs and a free inode. |
| The time of the last change of status | `chown -R` changes it too. |
| Rename without a sync | A power cut could undo the rename and keep the commit. |
| Sync the name and the log side by side | The name could then lead by one after a crash, as it does in a backup that lacks one commit. |

**Test.** `test_a_backup_of_a_running_voter_shows_after_a_crash_that_follows_at_once` and `test_a_backup_of_a_running_voter_shows_on_a_disk_without_free_inodes`, in
`python/tests/faults/test_full_restores.py`. The second now frees inodes before it restores, since the restore has a file to create. The table's cases are in `crates/raft/src/origin.rs`.

**Cost.** Each write of the log takes two syncs, one after the other. The median of 500 changes of a setting, with three voters on one ext4 disk of a machine at load 50, was
3.7, 5.0 and 5.0 ms before, and 4.3, 5.4 and 6.1 ms after. On a disk with slow syncs a commit takes twice as long. A tool that copies a busy voter may report that the file has vanished;
that backup is still good. A voter that has never had the file, and finds no inode for it, warns and tries again at each commit.
