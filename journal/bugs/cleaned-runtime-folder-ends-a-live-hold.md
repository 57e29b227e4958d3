# A cleaned runtime folder ends a live hold

**Found by** an independent tester of launches and holds (a model).

**Symptom.** The files beside a node's socket were deleted, and the node restarted while a holder was paused. Its version was deleted.

**Cause.** The new process had the same id as a holder, found no claim, and so disowned the hold.

**Fix.** The id follows from a [token among the claims](../holds-and-leases.md#proof-of-death), which is replaced when any file has gone missing.

**Test.** `test_only_proof_of_death_ends_a_hold_and_only_a_lease_yields_to_an_import`, and `a_token_outlasts_its_node_but_not_the_loss_of_any_file`.

**Cost.** If that holder dies later, its hold may need `reshard release`. A node that is killed leaves one empty file.
