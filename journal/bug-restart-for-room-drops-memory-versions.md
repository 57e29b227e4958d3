# A restart for room dropped versions that were only in memory

**Found by** an independent tester of copies and restores (a model).

**How it showed.** The disk under `reshard up` filled, and 10 MB were freed. All three nodes restarted by themselves, and a pinned version with `durability="memory"` was gone.

**Cause.** A node whose voter [had met a full disk](bug-full-disk-stops-voter-and-store.md) restarted at 4 MiB free. Its store needed more than that to save its copies.

**Fix.** The store saves them first, and the node restarts only if none lacked room. Its log says what it waits for.

**Test.** `test_a_node_restarts_for_room_only_once_its_versions_in_memory_are_saved` in `python/tests/faults/test_absent_disks.py`.

**Cost.** The voter stays out until those copies fit, on the disk and in `--disk`, or an operator restarts the node.
