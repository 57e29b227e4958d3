# A new leader revoked the credential of most voters

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** During a rolling restart onto a new `node` credential, `credential revoke` of the old one succeeded just after an election. The voters that
still used it were locked out, and the catalog had no majority.

**Cause.** A leader learns the voters' credentials from their heartbeats, and took one that it hadn't heard for one that doesn't use the credential. Two
more gaps were in the same guard. A caller that hung up gave up its turn while its entry was on the way, so two revocations could each be checked without the
other. And followers ran the guard too, with their own credential for the leader's.

**Fix.** Only heartbeats of the present leadership count, none of a voter that is stopping, and the caller asks again while the answer depends on a voter that hasn't been heard. Each turn
begins with an empty entry, which comes after all earlier ones. Only the leader runs the guard.

**Test.** `test_a_new_leader_does_not_revoke_the_credential_of_the_other_voters` and `test_a_revocation_whose_caller_has_hung_up_counts_for_the_next`, in
`python/tests/faults/test_revocations.py`. The followers' part was found by reading, and has no test: it took an election between two messages.

**Cost.** A revocation takes two entries, and may wait a few seconds after an election.
