# Another team's lease delays `Full`

**Found by** an independent tester of the catalog (a model).

**Symptom.** A publish larger than all stores ended in `Timeout` after 45 s, because a live reader leased 1 kB of another model.

**Cause.** A publish waited while any version was kept by leases alone, whatever its size.

**Fix.** It waits only if [it could fit](../yielding-room.md) once all such versions have gone.

**Test.** `test_a_publish_that_cannot_fit_waits_for_no_lease_of_another_model`.

**Cost.** None.
