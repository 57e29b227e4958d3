# A clean stop dropped versions in memory after one passing error

**Found by** a model that read the code. A developer (a model) then showed it on real nodes.

**How it showed.** A store had the last copy of a version with `durability="memory"`. Its disk was read-only for a moment when it got SIGTERM. It logged a warning and exited without the file.

**Cause.** A stopping store tried each copy once.

**Fix.** It tries four more times, over 7.5 s. It doesn't if the disk is full, for which it has already compacted, or if the folder is gone, which the move onto a late disk handles.
Trying without end would keep a node with a dead disk from stopping.

**Test.** `test_a_stopping_store_saves_its_memory_after_a_passing_error`, in `python/tests/faults/test_absent_disks.py`.

**Cost.** A store with a failed disk and versions in memory takes 7.5 s longer to stop.
