# A returned `Staged` expires after an hour

**Found by** a model that compared the documents with the promises.

**Symptom.** By the documents, a live reader that was cut off for an hour lost the version that `stage` had returned. Nobody ran that hour on a real cluster.

**Cause.** A `Staged` had the tenure of an hour, since its hold was shared and nobody could release it.

**Fix.** It now [has its own hold](closed-stage-stays-held-after-its-node-dies.md), which lasts until it is closed. An export or a checkpoint's load keeps the hour, since it has returned nothing.

**Test.** `test_only_proof_of_death_ends_a_hold_and_only_a_lease_yields_to_an_import` checks that a silent `Staged` is listed as never expiring.

**Cost.** A vanished host's `Staged` needs `reshard release`, unless it was a lease.
