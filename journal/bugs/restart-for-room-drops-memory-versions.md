# A restart for room dropped versions that were only in memory

**Found by** an independent tester of copies and restores (a model).

**How it showed.** The disk under `reshard up` filled, and 10 MB were freed. All three nodes restarted by themselves, and a pinned version with `durability="memory"` was gone.

**Cause.** A node whose voter [had met a full disk](full-disk-stops-voter-and-store.md) restarted at 4 MiB free. Its store needed more than that to save its copies.

**Fix.** The node no longer restarts, and only its voter does. The first fix had the store save its copies before the restart, and voters then
[waited for ever](voters-wait-for-room-for-ever.md) if those didn't fit.

**Test.** `test_a_voter_returns_with_little_room_and_its_node_keeps_its_versions_in_memory` in `python/tests/faults/test_absent_disks.py`.

**Cost.** None.
