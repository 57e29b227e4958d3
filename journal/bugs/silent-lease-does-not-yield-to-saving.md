# A silent lease does not yield to saving

**Found by** an independent tester of the core (a model).

**Symptom.** A paused worker's leases filled the disks. The next version committed through a stand-in, and was still unsaved after 150 s.

**Cause.** [Repair never asked for room](dead-bucket-stops-saving-on-full-disks.md).

**Fix.** The same: leases and archives yield by one rule.

**Test.** `a_copy_that_no_store_has_room_for_makes_its_own_model_yield`.

**Cost.** A silent lease may now yield to repair too.
