# An import gets `Full` though leases would yield

**Found by** an independent tester of the documented limits (a model).

**Symptom.** With a trainer open, `import` exited with 8, while the trainer's own publish of the same size made silent leases yield.

**Cause.** The import's check beforehand counted only the free room.

**Fix.** It adds the stored bytes of the listed versions that only silent leases or an archive keep.

**Test.** `test_only_proof_of_death_ends_a_hold_and_only_a_lease_yields_to_an_import`.

**Cost.** None. A removed version isn't listed, so its room still doesn't count.
