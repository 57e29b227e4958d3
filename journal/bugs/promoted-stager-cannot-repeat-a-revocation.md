# A force undid a revocation that the stores had learnt as stagers

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A credential was revoked while one voter was down. Two stagers were then made stores, the other voters were lost, and the first was forced. The credential worked again,
although both stores listed it as revoked.

**Cause.** A forced catalog takes a revocation back only with its administrator's [warrant](../revocations.md), and a stager gets none. As a store it had every id already, so it never asked again.
It would also have dropped the warrants, since it took and saved them only with a new id.

**Fix.** A voter or store that lacks a warrant asks for the list, and warrants are taken and saved whether or not their ids are new.

**Test.** `test_a_store_that_heard_of_a_revocation_as_a_stager_brings_it_back_after_a_force`, in `python/tests/faults/test_revocations.py`.

**Cost.** Revocations from format 2 have no warrant, so in a cluster with any, each node asks once more when it starts.
