# Slow loaders stopped healthy readers

**Found by** a tester of the fix (a model).

**How it showed.** Eight workers called `load` on a host with 20 Mbit/s. A healthy host's `load` and its partly dense sync timed out at 20 s, where they had taken 0.9 and 0.1 s before parcels had a bound.

**Cause.** Four pieces of 32 MiB filled the half of [their room](../room-for-parcels.md) that is for first parcels. Each asker had a limit, but eight of them shared one slow link, and syncs shared that room.

**Fix.** A host has a limit too, and `load` has a room of its own.

**Cost.** A source's parcels may take 256 MiB more. Four slow hosts can still set other loaders' pace.

**Test.** `slow_hosts_with_many_loaders_leave_room_for_another_host_and_all_of_it_for_syncs`.
