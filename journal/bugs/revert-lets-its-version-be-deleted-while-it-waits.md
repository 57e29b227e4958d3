# A revert lets its version be deleted while it waits

**Found by** an independent tester of writing and saving (a model).

**Symptom.** A revert to a listed, unsaved version raised `NotFound` once a restarted store was back.

**Cause.** The leader put the attempt off until the version was saved, and nothing kept it from retention.

**Fix.** The client resolves the selector by taking a lease, and reverts to that number under it. So a pin that moves during the call no longer changes the target.

**Test.** `test_a_pin_and_a_revert_keep_their_versions_while_they_wait`.

**Cost.** Two log entries for each revert.
