# A closed `Staged` stays held after its node dies

**Found by** an independent tester of launches and holds (a model).

**Symptom.** A worker's node died, and the worker closed its `Staged`. The hold stayed, and the trainer got `over_quota`.

**Cause.** A node shared one hold among the readers that asked together, so no client could release it.

**Fix.** Whatever will be more than a lease is a hold of its own from the start, and its client releases it. A `stage` that finds an earlier call's shared lease begins again.

**Test.** `test_a_staged_version_has_a_hold_of_its_own_that_ends_when_it_is_closed`.

**Cost.** Each rank's `stage` takes the log entries that its host took before. `fetch` and `lease=True` pay nothing.
