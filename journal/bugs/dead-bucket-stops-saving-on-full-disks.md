# A dead bucket stops saving on full disks

**Found by** an independent tester of the core (a model).

**Symptom.** Versions that waited for a dead bucket filled the disks. The next one committed through a stand-in, and was still unsaved after 120 s.

**Cause.** Only a rank that couldn't commit asked for room. Repair needed it here, and only tried again.

**Fix.** When a store refuses a copy for lack of room, and every store that could take it has failed before, the leader [has models yield](../yielding-room.md) as for a publish. Drains and levelling make nothing yield.

**Test.** `a_copy_that_no_store_has_room_for_makes_its_own_model_yield`.

**Cost.** Repair after a store's loss can now make an archive skip versions.
