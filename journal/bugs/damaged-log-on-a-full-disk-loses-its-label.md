# A damaged log on a full disk loses its label

**Fixed.** Chaos flipped a bit in a voter's log while that disk was full. Once there was room again, the node waited for `reshard format`, and its store with it. Nothing was lost.

**Cause.** The log's files are set aside in a new folder, which a full disk refuses. The fallback, meant for a file with a bad inode, then renamed all of `catalog/`, label included, and no new one could be made.

**Fix.** A full disk leaves the folder where it is, so the node tries again when there is room.

**Test.** `test_a_damaged_log_on_a_full_disk_is_set_aside_once_there_is_room` in `python/tests/faults/test_full_voters.py`.
