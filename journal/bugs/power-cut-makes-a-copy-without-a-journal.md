# A power cut made a voter's folder a copy

**Found by** an independent tester of the voters' fixes (a model).

**How it showed.** On ext4 without a journal, the only voter lost power soon after its first start in a folder. It then called that folder a copy.

**Cause.** [The file that counts commits](live-backup-restored-after-a-crash.md) was never synced itself, only its folder. Its inode was unwritten, while `log.origin` named its birth.

**Fix.** It is synced when it is made.

**Test.** `test_the_file_that_counts_commits_is_synced_before_its_birth_is_noted`, in `python/tests/faults/test_failed_syncs.py`, traces the voter's syncs. The tester's script copies a loop device's image, and depends on where inodes land.

**Cost.** One sync when a count begins.
