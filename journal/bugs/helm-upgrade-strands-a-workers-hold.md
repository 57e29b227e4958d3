# A Helm upgrade strands a worker's hold

**Found by** an independent tester of deployments (a model).

**Symptom.** A stager's pod was replaced, and a worker that held a version died later. The hold stayed for ever.

**Cause.** A node's id as a holder followed from its address, so the new pod didn't speak for the hold's taker.

**Fix.** The id [no longer depends on the address](../holds-and-leases.md#proof-of-death). Where it differs all the same, as after an upgrade from 0.5, a node that has seen a claim open and then closed speaks for its taker.

**Test.** `test_only_proof_of_death_ends_a_hold_and_only_a_lease_yields_to_an_import`, and `a_node_that_has_seen_a_holds_claim_close_speaks_for_its_taker`.

**Cost.** An optional field in renewals.
