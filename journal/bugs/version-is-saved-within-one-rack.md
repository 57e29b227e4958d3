# A version is saved within one rack

**Found by** an independent tester of the documented limits (a model).

**Symptom.** One of two racks was paused for 3 s. `commit.wait()` returned, and the version was lost with the other rack.

**Cause.** Saving didn't count a rack that was silent, full or slow.

**Fix.** The catalog [holds the acknowledgement back](../racks.md#only-the-acknowledgement-waits) until the copies are in different racks.

**Test.** `test_with_a_rack_away_versions_commit_and_are_freed_but_none_is_acknowledged`, and `catalog/racks.rs`.

**Cost.** With one of two racks away nothing is acknowledged and no publish's pin moves, until it is back or drained. One more version is kept meanwhile. It needs level 2.
