# A lease counts towards the quota after a neighbour's `stage`

**Found by** an independent tester of launches and holds (a model).

**Symptom.** Two readers on a host waited for a version, one with a lease. After the other had closed, the trainer got `over_quota`.

**Cause.** They shared a hold, whose tenure only rises.

**Fix.** [Only leases are shared](closed-stage-stays-held-after-its-node-dies.md).

**Test.** `test_a_staged_version_has_a_hold_of_its_own_that_ends_when_it_is_closed`.

**Cost.** That of the other fix.
