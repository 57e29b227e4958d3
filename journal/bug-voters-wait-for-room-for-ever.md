# Voters wait for room for ever

**Open.** No fix was tried, for lack of time.

**Found by** an independent tester of the latest changes (a model).

**How it showed.** `up` ran on a disk of 400 MB, with four versions of 80 MB and `durability="memory"`. Another program filled the disk and then removed its files.
All three voters stayed out, logging "waits for more room", and the stores took 387 MB. No model could be read, and `rm` needs the catalog. With one version, the catalog was back in 3 s.

**Cause.** A voter that couldn't write returns only by a restart of its whole node. That would lose the copies in memory, so `crates/node/src/voter_failure.rs` first saves them all, and waits if they don't fit.
This is a cost of [an earlier fix](bug-full-disk-stops-voter-and-store.md), before which the node restarted and lost them.

**A fix would take** reopening the voter inside the running node, so that the store keeps its memory and saves nothing.

**Test.** The expected failure is `test_a_voter_returns_although_its_versions_in_memory_exceed_its_disk`, in `python/tests/faults/test_open_voters.py`.
