# A fix of the move onto a late disk broke four other layouts

**Found by** an independent tester of the stores (a model).

**How it showed.** A disk was mounted over running nodes. Each layout had worked before [the previous fix](late-disk-move-hides-files.md), and now left versions or the catalog out of reach.

| Layout | Cause | Fix |
|---|---|---|
| The folder was bound onto itself, as by the systemd unit | That passed for a covered disk, so the node waited for it and moved nothing. | A mount that shows the very folder that it covers stands for the mount below. `Mount::disk` says so for every check, also on a separate `/var`. |
| `--dir` was a link that the disk hid too | The files went where the link had led, and the node started in a new folder. | They go where `--dir` leads now. |
| `--dir` had `..` | Its first part was missing on the disk, so versions in memory couldn't be saved. | The move makes each folder that the path needs, also behind a link that leads nowhere. |
| `extents` was a link within the folder | Its target was copied twice. Deleting the originals then failed, and the log counted as a copy. | The parts' links are made first, and folders are told apart by inode. |

**What else was weighed.** Following every link that leads nowhere was the first try. But a link that the new disk brings in place of a folder may lead to a disk that is still to come, so the node waits for that one.
The unit was imitated with bind mounts; systemd itself wasn't run.

**Test.** `test_a_version_in_memory_moves_with_a_folder_that_has_two_names` in `python/tests/faults/test_late_disks.py`, and `only_a_mount_that_shows_the_folder_below_it_is_no_disk` in `crates/node/src/folder/mounts.rs`.

**Cost.** A hidden link in `--dir` becomes a plain folder on the new disk.
