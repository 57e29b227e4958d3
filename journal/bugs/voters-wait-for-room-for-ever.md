# Voters waited for room for ever

**Found by** an independent tester of the latest changes (a model).

**How it showed.** `up` ran on a disk of 400 MB, with four versions of 80 MB and `durability="memory"`. Another program filled the disk and then removed its files.
All three voters stayed out, logging "waits for more room", and the stores took 387 MB. No model could be read, and `rm` needs the catalog. With one version, the catalog was back in 3 s.

**Cause.** A voter that couldn't write returned only by a restart of its whole node. That would lose the copies in memory, so the node first saved them all, and waited if they didn't fit.
This was a cost of [an earlier fix](restart-for-room-drops-memory-versions.md), before which the node restarted and lost them.

**Fix.** The node opens the log again and starts a new voter in the old one's place (`Voter::reopen`). The store saves nothing. To Raft this is a restart: the voter
has a new process number, knows only what its disk holds, and is a suspect until it has caught up. A log whose files have been replaced isn't opened, since the node is about to restart.

**What else was tried or weighed.** The first version swapped the voters after the new one had started. A sole voter leads within 3 ms, so the catalog's server could
have heard of that and read the old voter's state. The swap now holds the lock from before the start. The log's thread could instead have held its writes back and repeated them,
but a voter would then look like one with a hung disk, and its memory would be ahead of a database that was opened again.

**Test.** `test_a_voter_returns_although_its_versions_in_memory_exceed_its_disk` and `test_the_only_voter_leads_again_each_time_that_there_is_room`, in `python/tests/faults/test_full_voters.py`.

**Cost.** Each look at the catalog takes one more shared lock, and a few reference counts.
